package io.leglock.transport;

import io.leglock.protocol.actor.Address.Role;

/** The role in a handshake. The ordinal is the wire code. */
public enum LinkRole {
  COORDINATOR,
  VENUE,
  /** A trader's program, which a gateway thread serves. */
  CLIENT,
  /** A gateway thread or an operator's tool, which a lane serves. */
  GATEWAY;

  static LinkRole of(Role role) {
    return switch (role) {
      case COORDINATOR -> COORDINATOR;
      case VENUE -> VENUE;
      case CLIENT -> CLIENT;
    };
  }

  /** To a lane's actor, a gateway is a client. */
  Role getActorRole() {
    return switch (this) {
      case COORDINATOR -> Role.COORDINATOR;
      case VENUE -> Role.VENUE;
      case CLIENT, GATEWAY -> Role.CLIENT;
    };
  }
}
