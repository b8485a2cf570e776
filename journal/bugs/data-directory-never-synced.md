# Three gaps in syncing

- **Found by:** a model that reviewed the storage code. Another showed the first gap with `strace`. No power loss was run.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a kill during the first start, no start synced the data directory's entry, so a power loss could remove the directory. | `createDirectories` took an existing directory for a synced one. | It syncs each entry before it creates the next, so only the deepest existing one can be unsynced. It now syncs that one too, for every caller. | `DurableFilesTest` |
| Without O_DIRECT, `ledger drop` could delete the last durable checkpoint. | It read the next checkpoint from the page cache and synced the file. After the venue's sync has failed, Linux has marked those pages clean, and a second sync succeeds. | A checkpoint counts only if a frame or a segment follows it, which the venue writes only after a successful sync. That replaces the drop's own sync. | `LedgerRetentionTest.keepsTheSegmentBeforeACheckpointThatNoFrameFollows` |
| A power loss could leave empty keys and tokens in a host's bundle. | A plain copy. | A synced copy, then a rename. | `ProvisionerTest.syncsTheFilesOfABundle` |

- **Rejected:** Letting the drop write the checkpoint's pages again. A running venue appends to the same page with O_DIRECT.
- **Cost:** One more directory sync for each small file, and two syncs for each file of a bundle. A drop just after a
  checkpoint leaves one more segment to the next drop.
