# `status` exited with 0 for an ID that starts with `-h` or `-V`

- **Found by:** a model that tested the command line.
- **Symptom:** `status -hedge-1` printed the usage text, with the exit code of `COMMITTED`.
- **Cause:** picocli read the ID as a cluster of short options.
- **Fix:** Short options do not cluster, so such an ID is a usage error unless `--` precedes it.
- **Cost and limits:** The IDs `-h` and `-V` themselves still are options without `--`.
- **Test:** `TradingFilesEndToEndTest.readsNoHelpOptionInAnId`.
