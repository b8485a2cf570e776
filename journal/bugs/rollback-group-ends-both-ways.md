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

## The split stays

The variant in [`experiments/cold-start-abort`](../../experiments/cold-start-abort/README.md) aborts an inherited group only
once all its venues are verified. The simulation was unchanged, and each script ran once, on a loaded machine.

| Check | ed1ea102 | With the variant |
|---|---|---|
| The rollback above | V01 releases, and the shard stops when V00 resumes | V01 executes when V00 resumes |
| Simulation seeds 0 to 1,999 | Seeds 516 and 1496 pass | Seeds 516 and 1496 violate `TERMINATION` |
| All nodes restart on current disks, V00 died before its vote, TTL 10 s | V01's lock ends after 3.9 s | Still open after 34 s |

The nodes and V01 have the same disks and get the same messages in the first and the last row. V01 must release in the last,
which is within the disk tolerance, and must not in the first. So no rule keeps both promises, and the product keeps the
one within the tolerance. Of the fault scenarios only `restart-all` was run with the variant, at 500 groups/s on four
venues. It passed, since every venue returns in it.
