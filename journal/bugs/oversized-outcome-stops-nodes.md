# An outcome above 16 MiB stopped its node at every start

- **Found by** a model that tested the commit protocol, with 1.4 million fills in one group.
- **Cause.** The leader logged an outcome of any size, and the archive threw when each replica applied it.
- **Fix.** A leg has at most 10,000 fills, which the leader checks before COMMIT. A fill takes at most 46 bytes, so an outcome
  stays below 3 MiB. The archive's limit is now above the log's record limit, so a node that has such an entry starts.
- **Same kind.** A log entry now ends at 256 KiB, where 2,048 commands could exceed a frame. A leader accepts no more fills
  while those of its open groups take 32 MiB, because a snapshot holds them all in one frame.
- **What remains.** A stored outcome above 32 MiB (about 2.7 million fills) is applied, but exceeds the output backlog of
  a connection to a client.
- **Tests.** `VoteValidationTest`, `LargeOutcomeTest`.
