# After `recover`, a rolled-back venue omits its leg of a group whose number a halt used

- **Found by:** a model that tested the fix of halt-hides-recovered-trade.md.
- **Symptom:** The nodes and V00 were rolled back and halted while the intact V01 was down. Two groups read COMMITTED
  with a leg only at V01. `reconcile` reports them.
- **Cause:** V00's watermark has passed the halt's numbers, so it ignores the replayed executions. Renumbering would
  make V01 record the trade twice.
- **Fix:** Open, and not yet attempted. A start of V00 on an empty disk replays everything.
- **Cost:** None.
- **Test:** the expected failure `halt_hides_recovered_leg`.
