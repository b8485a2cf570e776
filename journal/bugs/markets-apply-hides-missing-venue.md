# `markets apply` blames the config log when a venue is missing

- **Found by:** a model that tested waivers.
- **Symptom:** The error said that a node cannot write to the config log, although all were ready.
- **Cause:** `ConfigClient` keeps the last node's reason, so a follower's replaces the leader's.
- **Fix:** A node that knows another leader, or has no replica of the log, says so. The command prints every distinct other reason,
  and that one only if there is none. Every config command and `cluster history` share this code.
- **Failed attempt:** The filter first compared the start of the reason, which on a real node is the error code.
- **Cost:** None.
- **Test:** `ConfigClientTest.reportsEveryReasonButThatOfAFollower` and
  `ConfigRollbackTest.onlyTheLeaderGivesAnotherReasonThanThatItDoesNotLead`.
