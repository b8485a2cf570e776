# A random ID for each history

## Problem

After a rollback of every node and venue, terms, indexes and sequence numbers repeat. A disk from before the rollback then
looked like an old disk of the new history. The [earlier checks](beyond-tolerance-disks.md) compared only the last outcome
and 1,024 sequence numbers, and both were passed on real processes.

## Design

Every rollback of all replicas restarts them all. So the leader of a cold start logs a random ID, as does a recovery, and
the shard keeps the last 256 with the entry count and the sequence number at which each began (`ShardHistory`).

| Who | Compares | If it differs |
|---|---|---|
| Two replicas | Their applied entries, in probes: one must be a prefix of the other. | Neither counts the other's reply, so the one that starts waits. |
| A venue that starts | Its watermark and the ID under which the shard assigned the number below it | The venue exits. |
| `recover` | The entry that set each halt and close, with the entries that the backup had | The control stays. |

## Options, compared on paper

| Option | Result |
|---|---|
| An ID for each leadership | The list grows with each election, and a failover is no rollback. |
| A running checksum in each append | Detects more, but changes every Raft message and says nothing to venues. |
| The venue stores the shard's latest ID | A rollback that loses only a term, such as a reverted upgrade, would make every venue exit. The ID of the watermark is equal in both histories until one has used a sequence number. |
| A recovery forgets all IDs | It would accept an abandoned ledger after the usual remedy for a rollback. It instead adopts the highest watermark of each ID in the ledgers that it reads. |
| Remove the earlier checks | They are not subsumed. Disks of earlier releases have no ID, an archive whose log is lost has none, and neither do executions above a watermark. |

## Cost

One command for each cold start, up to 18 bytes in a logon, and 9 in a watermark entry. Nothing for each group.

## Not covered

- A ledger whose watermark had not passed the copy, and whose only difference is an extra trade above it.
- A replica that had logged the abandoned history's first entries and applied none of them.
- Until its first replay page, a venue on an abandoned disk answers its peers.
- The config log has no ID. Its revisions have hashes, which nodes and venues [compare](config-rollback.md).
- An old copy of a ledger is refused after a recovery on empty nodes if no ledger still had its ID. The venue then starts on an
  empty disk.
