# The feed accepted another cluster's cursor

- **Found by:** a model that followed up leads from reading the code.
- **Symptom:** A cursor file of a test cluster made `feed` skip the first outcomes of another cluster, with exit code 0.
- **Cause:** A cursor held only positions.
- **Fix:** Cursor version 2 has a checksum of the cluster ID, which the client knows from the handshake. A mismatch is
  `INVALID` on every interface.
- **Cost and limits:** A cursor of version 1 names no cluster and is still accepted, so that readers resume after an
  upgrade. The next page replaces it.
- **Test:** `FeedReadTest`, `FeedCursorFixtureTest` and `TradingFilesEndToEndTest`.
