# A restarted venue kept a lock that its peers had released

- **Found by:** a model that reproduced the known limits on real processes.
- **Symptom:** a venue missed a RELEASE and restarted after the coordinators had died. Its lock stayed open, although its
  peers were running.
- **Cause:** the peers' watermarks had passed the group, so they answered FORGOTTEN. Before its replay, a venue cannot tell
  that from an execution that its disk has lost.
- **Fix:** a venue keeps the keys of the last 16,384 aborted groups that it shared with each peer, and answers that peer's
  PREPARE with ABORT. No group begins with a venue that is down, so its keys outlast any outage.
- **Rejected:** keeping an aborted group unsettled at the leader. A quorum is usually lost one node at a time, and the next
  leader would not know the group. Logging each acknowledgement would add a log entry to every abort.
- **Cost:** up to 192 KiB for each peer. The keys are in memory, so a peer that has restarted too answers FORGOTTEN, and the
  lock then needs the shard.
- **Test:** `RestartTest.tellsARestartedPeerOfAnAbortBelowTheWatermark`.
