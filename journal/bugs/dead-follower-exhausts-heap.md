# One dead node exhausted the heap of the survivors

**Found by** a model that tested storage and replication.

**Symptom.** With 12 shards, a heap of 160 MiB and C2 dead, a second node exited with `OutOfMemoryError` within a million groups.

**Cause.** Each leader kept up to 64 MiB of entries for the silent follower. Nothing bounded the sum on a node.

**Fix.** The limit belongs to the node: an eighth of the heap, divided among its lanes and then among each lane's replicas. Dropping
the entries of a follower after some seconds of silence was rejected on paper, since a slow follower would still fill the heap.

**Cost.** None with six shards and the default 3 GiB, where each replica still gets 64 MiB. With more shards, a lagging follower needs a snapshot sooner.

**Test.** `RetainedEntriesTest`.
