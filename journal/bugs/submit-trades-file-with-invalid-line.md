# `submit` traded the rest of a file that had a rejected group

- **Found by:** a model that tested the command line.
- **Symptom:** A file with a retired instrument passed `--dry-run`, and its other groups traded. So did one with a
  closed trade date, or with a numbered account that the token lacks.
- **Cause:** Validation leaves these checks to the shard, because a known ID must still get its outcome.
- **Fix:** `SpoolValidator` reads the status of each group with a retired name or a closed date, and rejects the file
  unless the ID is known. One status read for each account checks the token.
- **Cost and limits:** A second pass over the validated groups. While a shard is unavailable, a file with several
  accounts or dates waits up to 3 s, and its dates are not checked. An ID that was used with other legs, or a change
  while the file is sent, still rejects only its own group.
- **Test:** `TradingFilesEndToEndTest`.
