# Any local user could act as a node or venue of a loopback cluster

**Found by** a model that read the documentation.

**Symptom.** A cluster on loopback has no TLS by default. A process of any user could send the handshake of a node or venue, and was accepted.

**Cause.** Only a certificate authenticated a server.

| Option | Result |
|---|---|
| TLS by default on loopback | Rejected on paper: every documented `http://` URL and plain FIX session would stop working. |
| A shared key in the handshake | Rejected on paper: each venue would have the key, and existing directories would need one. |
| **Ask the kernel which user owns the peer's socket** | Chosen. No file or message changes. |

**Fix.** Without TLS, a server on loopback accepts another server, dialed or accepted, only from its own user or root (`LocalUsers`).
It uses `SO_PEERCRED` on a Unix socket, and `/proc/net/tcp` otherwise. Clients of other users still connect with their tokens.

**Cost.** Servers of different users need TLS. A TCP handshake between servers on loopback reads the socket table, which takes
milliseconds; default clusters use Unix sockets.

**Not covered.** Without TLS a client cannot authenticate the server, so a user who takes the port of a stopped node receives tokens.

**Test.** `LocalUserTest`, which needs root.
