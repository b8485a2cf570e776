# Backup, restore and rebuild

There was no backup, and a shard that was behind its venues stayed stopped for ever. The options were compared on paper.
[One procedure](recovery.md) has since replaced `restore` and `rebuild`, and backups have become [incremental](incremental-backup.md).

| Backup | Result |
|---|---|
| Copy each node's files while it runs | The first plan. The archive must reach the log's snapshot and not pass the log's end, segments are recycled during the copy, and each host needs its own run. |
| **Read the outcomes from the leaders, and restore them through the log** | Chosen. A rebuild needs that log command anyway, so one mechanism serves both. One copy covers all replicas. A restore is slower than a file copy. |

| Rebuild | Choice |
|---|---|
| A group with open locks only | Abort it, but only if those venues are stopped. Running venues may still choose COMMIT, and restarted ones need the shard. Committing on yes votes alone would skip the limits. |
| A committed group with an open lock | It stays open at the shard. As a closed group, its lock would be released by the next watermark. |
| Legs that no ledger has | Store the others. Leaving the ID out would let it start again. The first version then answered a waiting client's retry of such an abort with CONFLICT. |
| A ledger copy that is out of date | Each venue's bound becomes the end of its copy, so the rollback check stops the shard again. |
| Lost kill switches | The switch for all accounts is turned on. |

Holding every group in memory would limit `reconcile` to minutes of peak traffic. So its first pass keeps a sum of
checksums and one bit a group for each 1,024 sequence numbers, and its second loads only the ranges that differ.

A rolling upgrade across wire versions would need every message in two encodings, and new log commands held back until all
replicas know them. The runbook gives the full stop instead.
