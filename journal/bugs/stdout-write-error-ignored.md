# Commands exited with 0 although their output was not written

- **Found by:** a model that tested reports and exports.
- **Symptom:** `token create >/dev/full` lost the only copy of an active token, with exit code 0.
- **Cause:** `System.out` records a write error instead of throwing it.
- **Fix:** The main method checks that flag for every command, and `token create` says to revoke the token.
- **Cost and limits:** A command whose pipe closes early, as with `head`, exits with 2.
- **Test:** `TradingFilesEndToEndTest.reportsOutputThatWasNotWritten`.
