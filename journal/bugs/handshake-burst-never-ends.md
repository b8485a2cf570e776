# A burst of TLS connections kept itself going

- **Found by:** the [promise audit](../promise-audit.md#unexplained-new-tls-connections-after-a-quorum-loss), once. A model then reproduced
  a like stall: 3,200 HTTPS clients connect during a quorum loss, and reconnect after an error or a timeout of 15 s.
- **Symptom:** With three nodes and two venues on one core, 1,306 connections were closed during their handshake, and started again.
- **Cause:** Netty closes a connection 10 s after it is accepted unless its handshake is complete. A loop that is behind answers every
  first message before it reads the second ones, so it closed connections on which it had already done the costly part.
- **Fix:** The gateways have no handshake timeout. HTTP's idle timeout of 60 s and FIX's logon timeout of 10 s cover the handshake.
- **Wrong guess:** `LocalUsers` reads `/proc` only for a server's link without TLS, and never on a gateway's loop.
- **Cost:** A silent connection to the HTTPS port stays for 60 s, as one to the HTTP port does.
- **Test:** `OverloadedLoopTest.keepsAConnectionWhoseTlsHandshakeTakesOverTenSeconds`.

One run each, on a shared machine with a load average of 27 to 45:

| Cores | Before | After |
|---|---|---|
| Servers and clients on four | All connected in 10 s | Not run |
| Servers on one, clients on three | 1,306 closed; all connected in 20 s | None closed; 3,198 connected in 10 s |
| Servers and clients on one | 7,239 closed, and no answer in 50 s | None closed; 789 answered, and the others timed out at the client |

In the last row, the clients get too little CPU to finish their handshakes within their own timeout, and start all of them again. Such
clients need a backoff. The audit's record cannot show which of the two stalls it had.
