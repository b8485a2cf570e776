# After groups with many fills, the feed, `backup` and `reconcile` always failed

- **Found by:** a model that tested the commit path.
- **Symptom:** A page had 22 MB, so the client closed the connection at every attempt and reported `NO_QUORUM`.
- **Cause:** Pages were bounded at 1,024 groups, and not in bytes.
- **Fix:** An archive read (`GroupPage`) ends with the group that reaches 256 KiB, and `FeedRead` bounds the merged
  batch.
- **Cost and limits:** More round trips for large outcomes.
- **Test:** `LargeOutcomeTest` and `FeedReadTest`.
