# `ledger drop` failed on a segment larger than its heap

- **Found by** the model that fixed [the oversized frame](ledger-drop-writes-oversized-frame.md). It was reproduced with 64 MiB and a heap of 32 MiB.
- **Symptom.** After a long replay onto an empty disk, every drop ended with `OutOfMemoryError`, and freed no space from that segment on.
- **Cause.** The filter and the rewriter each held the whole copy, the second in one array of at most 2 GiB. The filter also kept a key for each dropped execution.
- **Fix.** Both pass the copy on to the temporary file as they go. The filter keeps no key for a restored execution.
- **Cost.** A segment that changes is read twice. A failed rewrite leaves its `.tmp` file until the next one.
  No segment of over 2 GiB was tested.
- **Test.** `LargeSegmentTest`.
