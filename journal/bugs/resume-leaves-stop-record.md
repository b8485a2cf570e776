# One old disk lost outcomes after `cluster resume`

- **Cause:** A stop record is single-use because every start reaches its holder. A start that an operator resumes does not. C1 stopped and left
  its record with C0. C0 was then paused and partitioned, C1 was resumed without it, and C1 and C2 committed. When C1 returned on the disk of its
  stop, C0 gave it the record, and the two elected a leader without those entries. The venues stopped the shard with `BEHIND_VENUE`.
- **Fix:** An isolated holder cannot tell this from the case that the record exists for, in which its peers are down. So the command requires that the
  skipped process has ended, and rejects one whose port is open. It cannot tell a partitioned machine from a dead one, so the docs state that condition.
- **Test:** `DeadNodeRestartEndToEndTest`.
