# `ledger export`, `drop` and `serve-digest` failed if venues on different hosts had one path

- **Found by:** a model that tested the operator's tools.
- **Symptom:** With `dataDirectory: /mnt/data` for each venue, the commands exited with 2, so no date could be freed.
- **Cause:** Every venue whose path existed on the host counted as local.
- **Fix:** A directory whose identity file names another process is skipped, also when `recover` checks that the venues
  are stopped.
- **Cost:** None.
- **Test:** `ClusterAuditTest`.
