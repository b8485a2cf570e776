# Incremental backups at the disk's speed

## Problem

`backup` was always full, and copied 61,000 to 77,000 outcomes/s, so a day at peak needed 13 to 16 hours. It read one shard at a time, with two
linearizable reads for each 1,024 outcomes. The lane decoded and encoded each outcome, and the command did both again and then compressed it.

## Options

These were compared on paper.

| Question | Options | Choice |
|---|---|---|
| The bytes | Ranges of the group files, or the feed's pages | Pages. `FeedReader` already copies stored records off the lane, at a bounded rate, and replaces the groups that a recovery completed. One position covers all dates. File ranges would need the dates merged again at a restore. |
| Compression | gzip, or none | None. One core deflates a small part of what the disk writes. An outcome takes 85 bytes. |
| The chain | A new directory with `--previous`, or links in one directory | One directory. The command and `recover --backup` stay as they were, and a head file can show that the last link is missing. |
| A link's end | A sequence number, or a feed position | The position. A group that is open during a link gets a later position, so it needs no rule. |
| Does the shard continue the link? | Compare the last outcome, or the [history IDs](history-id.md) | The IDs. The last outcome can be dropped, and a rollback can lose only a halt. |
| It does not | Take a full link, or refuse | Refuse after a rollback: the chain then has outcomes that the cluster lacks, and a full link would hide them from `recover`. After a recovery, which changes the feed offset, take a full link. |
| A drop between links | Rewrite the earlier links, or skip the date at a restore | Skip it. Links never change, and a new directory sheds the date. |
| An interruption | Resume, or start the link again | Start again. A day's first link takes about 20 minutes. |

A page needs no linearizable read, because an applied outcome is final. The reads of the state before and after the pages are linearizable, and
show a stop, a recovery or a rollback in between. The second also shows a [drop during the link](bugs/drop-during-backup.md).

## Measurements

`experiments/large-archive/measure_backup.py`, with TLS, 6 shards and 6 venues. The cluster, the load and the command shared 8 cores and one disk, which
other work also used. It wrote 345 and 364 MB/s in two tests. Each line is one run, and includes about 3 s for the command's start.

| Build | Outcomes | Nodes | Trading | Seconds | Command's CPU seconds |
|---|---|---|---|---|---|
| Old, on cores with a load average of 60 to 85 | 10 million | 3 | none | 195 | 82 |
| New, on those cores | 10 million | 3 | none | 15.4, 18.4 | 11.0, 10.4 |
| New | 10 million | 3 | none | 5.0, 5.3, 4.6 | 8.8, 9.6, 8.6 |
| New | 10 million | 3 | 10,000/s | 11.0 | 10.2 |
| New | 100 million | 1 | 10,000/s | 31.1, or 281 MB/s | 27.8 |
| The next link of that run | 320,000 more | 1 | 10,000/s | 3.4 | 5.1 |
| `--verify` of both, from the page cache | 100 million | | | 1.5 | 3.1 |

99.75% and 99.89% of the groups committed in the two runs with trading, which also included `reconcile`. Their histories were not audited, but
`reconcile` found no difference. Trading at the peak was not tried, and neither was a cold page cache.

The next limit is the feed's pacing of 62 MB/s for each shard, and on a slow network its one page of 256 KiB for each round trip.

## `recover`

It wrote one shard at a time, in batches of 12 KiB that each waited for a sync of the log. It now loads all shards at once, in batches of up to 160 KiB,
which travel as fragments. The lane's one fragment buffer became one for each shard. The two changes were not timed separately.

| Onto three empty nodes | Seconds | Command's CPU seconds |
|---|---|---|
| Old, 1 million, load average 50 to 90 | 68.5 | 30.1 |
| New, 1 million, on those cores a minute earlier | 27.8 | 21.6 |
| New, 10.7 million, on 8 cores with the nodes | 98.9 | 113.7 |

That is 109,000 outcomes/s, or 9 hours for a day at peak. What remains was not profiled: the command decodes the backup three times, reads each batch
back by ID, and reads the ledgers once on one thread, because the owner of a reused sequence number depends on their order.

### Round trips

A wall-clock profile at 2 million outcomes had 30 of 48 s in the writes of the backup. Each batch took about 26 round trips in series: half for its fragments, and half to read it back by ID.
The decoding, which was the guess above, took 4% of those threads' time. Now a batch's fragments leave together, and it is read back only if the shard's outcome count has not grown by its size.

| 2 million outcomes onto three empty nodes, alternately, on 18 cores with a load average of 60 to 90 | Seconds | Command's CPU seconds | Nodes' CPU seconds, with their warm-up |
|---|---|---|---|
| Before | 53.9, 46.4, 52.7 | 44, 45, 49 | 191, 188, 195 |
| After | 34.2, 36.7, 27.6 | 38, 37, 30 | 160, 163, 134 |

The two changes were not timed separately, and 10 million were not run again. What remains is the start, and three passes over the ledgers, of which one has a single thread.
