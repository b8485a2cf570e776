# File labels

## Problem

Only a data directory said whose it was. A group file of one date, copied over that of another, opened as valid, so its
IDs read NOT_FOUND and traded twice. Recovery read another cluster's ledgers. The scrub read through open descriptors, so
it never saw that a file was deleted, and it skipped logs and ledgers.

## Options

| File | Option | Verdict |
|---|---|---|
| Segment | A longer header with the label as text | Frame markers depend on offsets, so an upgrade would rewrite every ledger. |
| Segment | The label's hash, added to the segment number | Chosen. The header keeps its 20 bytes, and the upgrade is one write in one sector. The cost: an error names the expected owner, not the actual one. |
| Group file | A label in the header only | `cp` over an open file keeps the inode, and the next sync rewrites the header, so foreign records would sit under the right label. A repair could then copy them to other replicas. |
| Group file | Check each record's date and shard | It needs a decode for each read, and cannot tell clusters apart. Only the upgrade does it. |
| Group file | XOR the label's hash into the whole checksum | The checksum is a varint, so sizes would change. Repair needs equal offsets on replicas that upgrade at different times. |
| Group file | XOR it into all but the varint's last byte | Chosen. A foreign record is an ordinary damaged record, so no new repair path exists. An append costs a few more integer operations. |
| Upgrade | Accept unsalted records below an offset in the header | No copy, but two formats for ever, and a damaged header would lose that offset. |
| Upgrade | Copy the file, then rename | Chosen. An in-place rewrite could tear a checksum across two sectors. |

The version in `identity` says whether the upgrade has run. A marker in each directory would not do: it is replaced
together with the directory.

## Deleted while open

Treating it as damage would lose the data when it happens on every replica at once. The open descriptor still has every
record, so the writer thread copies it back. A lane's log is repaired by a checkpoint for the same reason. A ledger has
no second copy of its history, so it only raises an alert.

## A header that is damaged

The whole file used to count as synced. A longer foreign file, or a torn tail, then left the replica asking for records
that no replica has. Now the file counts up to its last valid record, and one without any is quarantined.

## What labels cannot show

An older copy of the right file, a ledger on a wholly replaced disk, and a file of a cluster that was created with the
same secret, and so has the same ID. The first start trusts an earlier release's logs on the word of `identity`.
