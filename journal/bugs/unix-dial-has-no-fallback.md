# A server with native epoll could not dial one without it

- **Found by:** a model that [reviewed the dependencies](../dependency-review.md#open). Another reproduced it by starting one venue
  with `-Dio.netty.transport.noNative=true` on a loopback cluster.
- **Symptom:** every process was `READY`, but a leader with epoll refused each group of that venue with `VENUE_UNAVAILABLE`.
- **Cause:** on loopback a server dialed only the abstract Unix socket, which a server without epoll does not open.
- **Fix:** a refused Unix socket is followed at once by a TCP dial. A server binds its Unix socket first, so that no link uses TCP
  because it was dialed between the two binds.
- **Rejected:** alternating the two kinds of dial. Half of the links would use TCP after each restart.
- **Cost:** each dial to a dead server on loopback opens two sockets.
- **Test:** `ActorHostTest.dialsOverTcpIfThePeerHasNoUnixSocket`.
