# A segment that spanned a skip of sequence numbers was never repaired

- **Found by:** a model that tested the ledger, after a waiver. It is a regression of the streaming repair, and was in no release.
- **Symptom:** each repair ended with an `ArithmeticException`. Nothing was lost.
- **Cause:** the repair marked stored groups in a `BitSet`, by their distance from the start of the lost range. A skip adds 2^40 to it.
- **Fix:** a map of 64-bit words.
- **Cost:** under one byte for each group of the range, instead of one bit.
- **Test:** `SegmentRepairTest.restoresExecutionsOnBothSidesOfASkip`.
