# A former replica that had lost its log kept an archive from before a recovery

- **Found by:** a model that read the fix of stale-archive-after-recovery.md.
- **Symptom:** If the shard moved back while the node was down, it started on the stale archive. Only the checksum of one outcome could expose that.
- **Cause:** Only the tombstone in the lane's log recorded the removal.
- **Fix:** A removed replica also writes the marker `shard-N.removed` into its archive directory. A start that finds it without a log deletes the
  archive, and still counts as a replica that has lost its log. The marker is deleted last.
- **Rejected:** Marking, at each start, every archive whose shard the config places elsewhere. A sole replica that is about to move, with a log that is only
  unmounted, would lose its archive.
- **Failed attempt** at a removal without a marker: deleting the archive at the start of a node that is not one of the shard's initial nodes. The expected failure
  passed, but `keepsTheArchiveOfACurrentReplicaThatLostItsLog` and `deletesTheArchiveOfAFormerReplicaThatLostItsLog` failed. Without a log, a current and a former replica have the same files and config, and
  the current one's archive may be the only evidence of a loss.
- **Cost:** One small file. A removal that an earlier release performed, or that a crash followed within about 50 ms, has no marker, so only the checksum covers it.
- **Test:** `FormerReplicaTest.deletesTheArchiveOfAFormerReplicaThatLostItsLog`.
  `FormerReplicaTest.RemovalWithoutAMarker` is expected to fail: without the marker, the archive stays.
