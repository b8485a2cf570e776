# A former replica's archive outlived a recovery

- **Found:** by a model that tested recovery. After a recovery the shard moved back to a former node. Committed IDs read
  NOT_FOUND there and traded again, or the node never caught up.
- **Cause:** A node keeps the archive of a shard that has left it, and a replica takes each stored record for the one
  that the log or snapshot has at that index. A recovery stores outcomes in another order.
- **Rejected:** Quarantining when a node joins a recovery misses the recoveries of earlier releases. Deleting at the
  removal destroys evidence that an operator may need after a loss beyond the tolerance.
- **Fix:** A replica that joins a running node, or replaces a tombstone, first deletes the archive and its markers. That
  covers log replay and snapshot installs, and stale archives that earlier releases left.
- **Cost:** A shard that moves back transfers its whole archive.
- **Without a tombstone:** A former replica that has also lost its log looks like a current one, whose archive must stay. Its probes
  carry the checksum of a late outcome of its archive, so the others ignore it if they have another one there (`PeerArchivesTest`).
  That misses an archive in which this outcome kept its position, or whose date is dropped. See former-replica-loses-tombstone.md.
- **Test:** `FormerReplicaTest`, `RecoveryServiceTest`.
