# FIX reports left out of sequence after a reconnection

- **Found by:** a model that tested the clients.
- **Symptom:** after a Logon with open lists, MsgSeqNum 271 arrived after 279, with no PossDupFlag.
- **Cause:** a reply that was queued on the previous connection's event loop wrote from that thread. Netty queues such a write, and
  a later write on the channel's own loop overtook it.
- **Fix:** under the session's lock, a reply task moves to the current event loop before it builds anything.
- **Cost:** none.
- **Test:** `ReconnectionTest`.
