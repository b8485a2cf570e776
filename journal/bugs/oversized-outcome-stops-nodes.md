# An outcome above 16 MiB stopped its node at every start

- **Found by** a model that tested the commit protocol, with 1.4 million fills in one group.
- **Cause.** The leader logged an outcome of any size, and the archive threw when each replica applied it.
- **Fix.** A leg has at most 10,000 fills, which the leader checks before COMMIT. A fill takes at most 46 bytes, so an outcome
  stays below 3 MiB. The archive's limit is now above the log's record limit, so a node that has such an entry starts.
- **Same kind.** A log entry now ends at 256 KiB, where 2,048 commands could exceed a frame. A leader accepts no more fills
  while those of its open groups take 32 MiB, because a snapshot holds them all in one frame.
- **What remains.** A stored outcome above 32 MiB (about 2.7 million fills) is applied, but exceeds the output backlog of
  a connection to a client. No earlier release archived or reported one, since each threw above 16 MiB. It needs votes of three or more venues,
  in a log that stopped every node before the upgrade.
- **A snapshot above 64 MiB.** An earlier release did not bound the fills of open groups, so about 5 million of them can exceed the frame. So can
  the new bounds together, with 24 MiB of completed groups after a recovery. A lagging replica then cannot catch up until those groups close, because each
  attempt takes a fresh snapshot. No answer is wrong.
- **Failed attempt.** Deflate, put into `takeSnapshot` and applied to the encoded reply, shrinks the tests' identical fills to under 1 MiB. With random
  fills, a snapshot of 69 MiB still took 64 MiB, and 2.6 s on the shard's thread. A reply shrank only from 31 to 29 MiB. So it bounds neither.
- **Not attempted.** Both need a message in fragments, which changes the wire protocol. Higher limits would instead raise what each connection can hold in memory.
  `LargeOutcomeTest` has an expected failure for each.
- **Tests.** `VoteValidationTest`, `LargeOutcomeTest`.
