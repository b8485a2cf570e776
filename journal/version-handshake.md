# The version handshake, and changing a format while two releases run

## Problem

The four releases had wire versions 3, 4, 5 and 6, and each required an exact match. So every upgrade was a full stop of nodes, venues and
clients, and a client of the wrong release reported `NO_QUORUM`. A message had no length, so a thread that only forwarded it (the venue sockets
thread) had to decode and encode it: 1.7 of that thread's 4.8 µs a group.

## Options

| Option | Verdict |
|---|---|
| A version argument in every codec | Rejected. A message is encoded before its connection is known (a queue, a mailbox, the outcome outbox), and every codec would collect branches. |
| Protobuf, with optional fields | Rejected for the group path, which is fixed-width. An ignored field can also change what an order means. |
| Skip unknown types and trailing bytes | Rejected. A lost instruction would look like a slow network, for ever. |
| **A range in the handshake; a new code for each changed message** | Chosen. Codecs stay single-purpose, and an old one is deleted whole. |

For the message header:

| Header | Verdict |
|---|---|
| A varint length | Saves 3 bytes, but the length is known only after the fields, so a message over 127 bytes would be moved. |
| A length only, with the shard read from the fields | Envelopes and fixed-width messages hold the shard at different offsets, so the forwarding thread would need a case for each type. |
| **Length and shard, 4 bytes each** | Chosen. The decoding thread checks the shard against the fields. |

An envelope's body is its last field, so it needs no length of its own.

## Details

- A handshake starts with its highest version, where version 6 had its only one. So 0.4.0 answers with its usual `ERROR`.
- That `ERROR` has no reason code, and every later one has. The dialer tells an old server by that, not by the text.
- The handshake is the one structure whose trailing bytes are ignored, since it is read before a version is agreed.
- A message that was forwarded undecoded and then fails to decode is dropped and counted as `malformed_frame`. Its connection is on another thread,
  and stays open. The protocol already tolerates a lost message.

## How release N+1 changes a message

1. Add a type with a new code and `firstVersion` N+1. Keep the old type and its handler. Raise `VersionRange.SUPPORTED` to N..N+1.
2. Between servers, send the new type only once the committed `clusterVersion` is N+1. The config commits that only after every
   server has reported N+1, so no connection needs to be asked. Until then a rollback is a restart.
3. Clients and venues upgrade on their own schedule. Their side sends the new request only on a connection of version N+1, and the server answers
   with the reply type that belongs to the request. A receiver closes a connection that carries a type above its version.
4. Release N+2 deletes the old type, raises the range's minimum, and leaves the code unused.

## How release N+1 changes a log command

1. Add a command with a new code. `apply` depends on the entry's code and never on the binary's version, because replicas compare archive bytes.
2. A leader proposes it only once `clusterVersion` is N+1. A snapshot keeps the old format until then too.
3. A process refuses a config that is newer than itself, so a node of release N never meets the command.
4. The old command's decoder stays for as long as stored logs of that release must open.

## Proving it with one released version

| Option | Verdict |
|---|---|
| Ship a version 8 in the first release with version 7 | Rejected. No user has version 7, so its code would exist only for the test. |
| A switch that caps the version of one binary | Rejected. The capped binary still knows the new codes, so it cannot show what an old one does with them. |
| Build an earlier commit in the test | Rejected. It needs the history, and the unreleased formats still change. |
| **Patch the current source into a next release** | Chosen. The released side is the one that cannot be fixed later, and it runs unchanged. The mutants' patcher compiles it in seconds. |

The patch changes the logon reply, by the connection's version, and SETTLE, by the logged `clusterVersion`. Every group needs both.

One fault of the released side turned up: any difference of `wire_version` was an ERROR, so `cluster status --wait` could not pass between
two steps of a rolling upgrade. The alert now needs ranges without a common version.

A relay or a tunnel decodes the message that it carries, so a new type must not take one until every venue or node on the path has it.
