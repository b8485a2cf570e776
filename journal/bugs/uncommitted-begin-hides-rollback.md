# A former leader's uncommitted BEGIN hid a lost trade

- **Found by:** The simulation, in 1 of 4,000 seeds (474 at 135adb59). The leader was cut off, and the other two replicas committed a group and returned on old
  disks, while its venues were down. The former leader, still in its term, proposed the same ID on another venue, with the same sequence number. It won
  the next election, which committed that BEGIN, and aborted the group. So a committed ID got the outcome ABORTED.
- **Cause:** The bounds of a cold start came from the whole log, including entries that only its own election had committed. Venues are compared by
  sequence number, so each such BEGIN hid one lost group. The returning venues would have passed their verification.
- **Partial fix, in a6a54672 and reverted:** A process remembers the next sequence number at the end of its leadership. If that term is the last one in the log at a cold start, no other leader has
  committed an entry, and that number is the bound. A group past the bound has no lock, so its abort waits for a read quorum without delaying any venue.
  No watermark leaves before such bounds are applied, or the next leader could stop an intact shard.
- **Why it is reverted:** It changes what applying `StartTerm` stores as the cold start's sequence number, so the shard snapshot's fixture failed. That needs a decision on the
  entry's version, and the fix has had no test on real processes.
- **Not covered by that fix:** A former leader that has restarted does not know what it had applied, and neither does a follower with its entries. An abort among the uncommitted
  entries is applied before the new term begins. `rollback.pml` has no uncommitted entries, so it shows neither the bug nor the fix.
- **Options for the rest, not built:** A venue could store the term of its highest sequence number, which changes the ledger and the logon reply. Or each term could skip more
  numbers than a leader can have uncommitted, which `recover` and the replay must then tell from lost groups. To delay every inherited abort until a read quorum would break P3.
- **Tests, in that commit:** `VenueQuorumTest`: `unappliedBeginOfAFormerLeaderHidesNoLostGroup` and the three after it. `unappliedBeginOfARestartedLeaderHidesNoLostGroup` is expected to fail.
