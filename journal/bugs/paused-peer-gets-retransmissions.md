# Retransmissions overflowed the throttle of a paused venue

- **Found by:** a model that tested the venues.
- **Symptom:** after a pause of 7 s with `overflow: QUEUE`, 139 of 240 locks ended more than 2 s after the venue resumed.
- **Cause:** the pacer freed its window after 400 ms without a heartbeat reply. The paused venue then read 17 windows at
  once.
- **Fix:** only a heartbeat reply frees the window. After 1 s without one, the queue keeps only the requests of open locks.
  Retransmissions stop while a quarter of the window is unconfirmed, so that they do not fill a slow link.
- **Found in the fix:** it also dropped the first answer to a peer that had just returned. Only messages older than 1 s are dropped.
- **Cost:** a link with a round trip above 260 ms carries fewer messages. A peer that does not echo heartbeats, as
  certification requires, gets one window and no more.
- **Test:** `PeerPacerTest` and `RecoveryDeadlineTest.endsTheLocksAfterAPeerWithALowLimitResumes`. The first asserted the old
  timeout.
