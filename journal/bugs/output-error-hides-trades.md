# `submit` did not say that groups had traded when stdout failed

- **Found by:** a model that followed up leads from reading the code.
- **Symptom:** With a full disk, `submit` exited with 2, as for a file that submits nothing, although groups had
  committed.
- **Cause:** The exception skipped the summary.
- **Fix:** Any error during submission prints how many groups were sent, and exits with 3.
- **Cost and limits:** None.
- **Test:** `TradingFilesEndToEndTest.reportsOutputThatWasNotWritten`.
