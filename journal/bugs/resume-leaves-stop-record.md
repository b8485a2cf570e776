# One old disk lost outcomes after `cluster resume`

- **Cause:** A stop record is single-use because every start reaches its holder. A start that an operator resumes does not. C1 stopped and left
  its record with C0. C0 was then partitioned, C1 was resumed without it, and C1 and C2 committed. When C1 returned on the disk of its
  stop, C0 gave it the record, and the two elected a leader without those entries. The venues stopped the shard with `BEHIND_VENUE`.
- **No rule at the later start suffices.** An isolated holder and a copy of the stopped disk are in exactly the state that the record exists for.
  So the fix acts earlier.
- **Fix:**
  1. A stop leaves no record if more voters run than the record needs. That removes the case above, in which all three ran.
  2. The replica logs the holders before it sends the record. A resume that has reached none of them is refused, unless the operator confirms their exit.
     It takes a third voter that was down at the stop and has returned, and a holder that has failed since.
  3. A holder drops the record at a Raft message of another voter. So after a false confirmation, it must also stay isolated until the later start.
- **Cost:** A stop with a silent voter takes 100 ms longer. If a node dies during another's downtime, the shard always waits for `resume`. Before, it did half of the time.
- **Rejected:** A record that expires. The timeout must exceed a reboot, a resume would have to wait as long, and a suspended holder's clock stops.
- **Tests:** `CleanStopTest`, three mutants of it, and `STOP_RESUME_SKIPS` in `raft.pml`, whose operator now resumes starts (8.9 million states with two entries). With five voters that search did not end in 6 GB, so their instance has no resume.
