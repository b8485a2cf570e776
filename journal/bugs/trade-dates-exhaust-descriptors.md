# A few hundred trade dates stopped every node, at every start

- **Found by:** two models, which tested the storage and the operator's controls.
- **Symptom:** With `ulimit -n 4096` and 12 shards, one trader's groups on about 335 dates stopped all nodes with "Too many
  open files". Each start opened the same files, so no operator could drop a date.
- **Cause:** Every group file and index run kept a descriptor, and every run a mapping. The limit of 1,000 dates is for
  each shard.
- **Fix:** One `FileCache` for each node closes what was not used recently, and opens it again on demand. A file with
  unsynced records stays open, because a new descriptor could miss an error of the writeback. Beyond half of the cache,
  such a write is synced at once. At most 64 deleted files stay open.
- **The same mistake in memory:** Each flush frees a partition's buffers, the writer frees each written chunk, and a
  transfer frees each date that it has completed. The write backlog has a limit for the node. Idle partitions do not
  count against the index batches of busy ones: with 6,000 partitions, today's runs had 480 keys each.
- **Rejected:** Refusing dates when descriptors run low would lower a documented limit, and would not start a cluster
  that has them already. Closing whole idle partitions would leave the runs of active ones unbounded.
- **Cost:** Two atomic operations for each run in a lookup. A group file that is deleted while the cache has closed it is
  fetched from other replicas, not restored from its descriptor. Each partition still takes a few kilobytes of heap.
- **Test:** `ManyPartitionsTest` and `DeletedFilesTest.keepsABoundedNumberOfFilesOpen`. No test measures the freed buffers.
