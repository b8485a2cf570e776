# `recover` could not send a large group

- **Found:** by a model that tested the commit protocol. One group of 3,600 fills left its shard stopped, with
  `NO_QUORUM` from every attempt.
- **Cause:** A client's frame is limited to 32 KiB, and batches were split only down to one group.
- **Rejected:** A larger frame limit: the transport does not know tokens, so any client could make a node buffer it.
- **Fix:** A larger change travels as `RecoveryFragment`s, which the leader joins in one buffer for each shard. Lookups
  answer a prefix of their IDs, and completed groups are limited to 24 MiB a shard, so that replies and snapshots fit
  their frames too.
- **Cost:** After a leader change between two fragments, the command sends them all again.
- **Test:** `LargeRecoveryTest`, `CompletedGroupsTest`.
