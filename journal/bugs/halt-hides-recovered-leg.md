# After `recover`, a rolled-back venue omitted its leg of a group whose number a halt used

- **Found by:** a model that tested the fix of halt-hides-recovered-trade.md.
- **Symptom:** The nodes and V00 were rolled back and halted while the intact V01 was down. After `recover`, two groups read COMMITTED
  with a leg only at V01, and no finding named them.
- **Cause:** V00's watermark had passed the halt's numbers, so it ignored the replayed executions. Nothing checked that a venue
  without a stored execution could still take it. A tombstone, another group's lock, and the skip after a waiver block it in the same way.
- **Rejected:**
  - Renumbering the group makes V01 record the trade twice.
  - A second number for V00 alone needs an alias in the archive, in `reconcile` and in every later recovery.
  - Appending the execution to V00's ledger does not reach a venue on another host, of which `recover` has only a copy.
  - Refusing before the shards store anything: the remedy empties the ledger, which may have the only record of other trades.
- **Fix:** After it has stored all outcomes, `recover` checks each committed group against each of its venues that has no event of it. If
  that ledger has closed or reused the number, `recover` refuses, also with `--accept-incomplete`, and the shards stay stopped. It goes on once
  the ledger is moved aside, and the replay onto the empty disk is complete.
- **Same kind:** Two ledgers can have different committed groups under one number, of which even an empty disk would record only one. The later
  stored one now gets an unused number. Its ledgers are refused in the same way, as are those that have a renumbered group of the backup under its old number.
- **Another cause:** A disk that was replaced after `trade-date drop` lacks that date. If no input shows the drop, the date returns and the same refusal is right.
  A model that tested it found that the message named only a rollback, so it now names both.
- **A third cause:** A first recovery lacks a leg, the venue starts on an empty disk, and a repeat with a backup completes the group below that venue's watermark.
  A model that tested the operator's tools found this. The same refusal covers it, and names it.
- **Cost:** An operator step, and a replay of the venue's whole history. The new ledger has no aborted locks, and counts as emptied. A watermark of a
  damaged ledger proves nothing, since the lost segment may have held the execution. The refused disk stops the shards if the venue's first start after the recovery uses it,
  because the empty ledger's bound is 0. Once the venue has logged on from the new disk, a return to the refused one lacks the legs again, which `reconcile` reports.
- **Failed attempt** at that remainder: the venue asked for a replay of its whole last segment, and exited for a missing execution also if a recovery followed it.
  The expected failure passed, but `AbandonedHistoryTest.acceptsAMissingExecutionThatARecoveryStored` failed: a venue could no longer start on a ledger that
  the recovery of an earlier release had accepted. It also lengthened every replay, and still saw only the last 1,024 executions.
- **Test:** `ReusedSequenceTest`, `RecoveryEndToEndTest.restoresTheLegsOfAVenueWhoseWatermarkPassedThemAfterAHalt`.
  `RefusedLedgerTest` is expected to fail: a venue on such a ledger neither stops nor records the leg. It scripts the shard, and does not run `recover`.
