# A node without a quorum refuses an ID that has traded

- **Found by:** a model that reproduced the known limitations.
- **Symptom:** stop C2, commit a group, stop C0 and C1, and start C2. It answers the ID with `NO_QUORUM` and `lookedUp: false`.
- **Why no fix keeps both promises:** take a second run in which the group was never sent. C2 has the same disk and gets the same
  messages in both, so it gives the same answer. The second run must refuse, because new groups are refused without a quorum.
  The first must return an outcome that C2 does not have. Waiting, or answering `UNKNOWN` to all, gives up the refusal. Only storing
  each outcome on every replica before reporting it would separate the runs, and then one stopped node would stop all trading.
- **What holds instead:** the refusal is true of this request, and says that an earlier one may have traded. HTTP, the Java client
  and `leglock submit` (exit code 3) have `lookedUp: false`; [some HTTP refusals lacked it](refusal-without-looked-up.md). FIX rejects
  no order, and its text now says "the ID was not looked up", which a multileg order's BusinessMessageReject did not show at all.
- **Tests:** `HttpResubmissionTest.refusalSaysWhetherALeaderLookedUpTheId`, `RepeatedListTest.refusalWithoutALookupSaysSo`.
