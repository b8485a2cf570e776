package io.leglock.transport;

/** The order in which a process does its handshakes; see journal/one-core-restart.md. */
enum HandshakePriority {
  /** Between two nodes' lanes. After a restart, their shard has no leader before these. */
  URGENT,

  /** Any other between servers, gateways and operators' tools. */
  MEMBER,

  CLIENT
}
