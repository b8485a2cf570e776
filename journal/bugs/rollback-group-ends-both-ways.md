# After a rollback of every replica, a group ended both ways and the shard did not stop

- **Found by** a model that restored a copy of the running nodes while the venue that had executed the group was paused.
- **Symptom.** V00 had `EXECUTED` and V01 `RELEASED`. After V00 resumed, the group read ABORTED and the cluster was healthy
  in 9 of 13 runs.
- **Cause of the missing stop.** A logon asked a venue about an inherited group only until its abort was proposed.
- **Fix.** The replicated bound of an unverified venue lists the groups of the cold start that were aborted without it,
  and every logon asks about them. A reply to a logon that this leader cannot have sent verifies no venue, because a
  lost history may have had the same term.
- **Cost.** 8 bytes in memory, and a varint in each snapshot and logon, for each such group until its venue is verified.
- **Tests.** `RollbackTest.venueThatExecutedAnAbortedGroupStopsTheShardWhenItReturns` and
  `replyToALogonOfTheLostHistoryVerifiesNoVenue`.
