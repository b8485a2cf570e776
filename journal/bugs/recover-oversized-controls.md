# `recover` could not restore thousands of kill switches

- **Found:** by a model that tested recovery. A backup with 7,000 halts left the shards stopped.
- **Cause:** All controls went in one request, whose frame is limited to 32 KiB.
- **Fix:** They use the fragments of [a large group](recover-request-exceeds-frame.md). Pages of outcomes no longer
  repeat the controls.
- **Cost:** None.
- **Test:** `LargeRecoveryTest.restoresControlsThatExceedTheFrameOfARequest`.
