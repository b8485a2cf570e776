# Nodes with 352 or more shards ran out of heap at their first start

- **Found by** a model that tested the commit protocol.
- **Cause.** Each replica allocated 3 MiB of rows and each leadership 4 MiB, whatever the shard count.
- **Fix.** A node's shards share 262,144 rows, so the rings take at most 112 MiB.
- **Cost.** With over 16 shards the rings are smaller, and a busy shard uses the slower overflow rows sooner. This was not timed.
- **Test.** `RingMemoryTest`.
