# A config history of 48 MiB refused every change

- **Found by:** the model that limited the [config's size](large-config-crash.md).
- **Symptom:** After about 12,000 large changes, or 200,000 small ones, no revocation could be committed.
- **Cause:** Every log entry holds the whole history, whose hashes order the versions, and an entry must fit one frame.
- **Fix:** Above 48 MiB, the history keeps its first change and the last 100,000, with the author and description of the newest
  24 MiB. A version in the gap counts as an ancestor.
- **Cost:** `cluster history` then lacks the older details, which earlier backups still have. A copy of an abandoned history
  that is over 100,000 revisions old is no longer reported as a rollback.
- **Test:** `ConfigSizeTest.compactsAFullHistoryAndStillKnowsEveryAncestor`.
