# Retention by trade date, and the provenance of outcomes

## The problem

A replica stored 345 GB and mapped 8.5 GB of filters for each peak day, and could free neither: a
forgotten ID trades again. An outcome also had no time and no author, so yesterday's file, submitted
again, looked like a fresh hedge. Both change the stored record, so they were designed together.

## What may be forgotten

Only the chosen designs were built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Expire IDs by age | A late retry trades twice |
| Take the date from a clock | A retry across midnight trades twice |
| **The client names the date, and the shard remembers dropped dates** | Chosen. It costs 10 bytes a date. |
| Close all dates up to a bound | One mistyped year would close the future. Dates are closed singly, and can be reopened. |

A drop is one log command that carries the exported count. It applies only to a closed date with no open
group and exactly that count, so a delayed or repeated command deletes nothing that was not exported.

## Layout

| Option | Verdict |
|---|---|
| One file in segments, compacted at a drop | Rewrites the undated groups each time. Replicas would compact at different moments, and repair needs equal offsets. |
| A file for each date, and a cursor position for each | Changes the cursor, to about 6 KB for 32 shards and 30 dates, and loses the shard's order |
| **A file for each date, whose records hold their position in the shard** | Chosen. A drop unlinks files. Readers merge by position, so cursors and the replay are unchanged. |

The same binary search over the index's checkpoints finds a position and a time. Forcing decision times
to be monotonic would have been simpler, but one leader with a clock in 2099 would then date every later
outcome. A record holds the true time, and the running maximum as a one-byte difference.

A replica may need records that its peers have dropped. Delaying the deletion until a snapshot does not
help a replica that was down, so a peer answers "dropped", and the asker drops the date too.

Ledger segments mix dates. Deleting whole segments would let one undated group pin 16 MiB, so `ledger drop`
rewrites ended segments, outside the venue's process.

## Telling a replay

The server cannot tell a client's retry from a new call. "Was it archived when the request arrived"
marks the retry after a failover. "Did an attempt go unanswered" misses yesterday's file during a failover. So
each call has a 28-bit ID, stored with the outcome, which the client compares. A collision, 1 in 268
million, hides the mark and changes no trade. Token names are stored as text: a table would save 5 bytes,
but a record would no longer be readable alone. HTTP marks a replay with a header, so that the bodies stay equal.

## Wrong guesses

The simulation closes and drops dates during its faults.

1. After a replay, FORGOTTEN proved that an open lock had aborted. A replay omits a dropped date, so an
   old disk would record EXPIRED for a trade. The first fix freed such a lock with no ledger event, on the guess
   that only old disks have one. 19 of 1,500 seeds failed P3, most with an aborted group: any venue that is
   down during the drop has one. The lock now ends with DISCARDED.
2. That fix waited for the watermark. 2 of 4,000 seeds failed, because an older open group holds the
   watermark back. FORGOTTEN now discards the lock too, and records no verdict that a peer could adopt.

One limit of 1,000 dates bounded a shard's files, but any token could fill it and block the next day for every account.
A quota for each token needs replicated state, and many tokens still fill it. Rejecting all distant dates rules out
replays of history. So half of the limit is reserved for dates within 7 days of the leader's clock.

The Spin models do not cover a drop.

## Cost

One thread decoded and applied 2 million reference-shaped groups to a `ShardState` on a real archive. The
builds ran alternately, on a heavily loaded machine. The token's name was `admin`.

| Per group | Thread CPU, ns | Log entry, bytes | Group file, bytes |
|---|---|---|---|
| Release 0.1.0 | 457, 453, 469 | 77.8 | 70.6 |
| Undated | 631, 493, 583 | 88.9 | 89.6 |
| Dated | 609, 615, 563 | 91.9 | 92.6 |

## Ten days

`experiments/retention/ten_days.py ./leglock DIRECTORY 150000 dated`, and `undated` at the same time: one
shard and two venues, each run on 4 cores of a machine with a load average of 50 to 100. Times are those of
`cluster up`, and are noisy. A real peak day is 23,000 times larger, and was not run.

Dated, with the previous date retired each day:

| Day | Committed | Retire, s | Archive, MB | Index, MB | Ledger, MB | Live heap, MB | Restart, s | Start with an empty venue, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 150000 | 0.0 | 12.5 | 1.5 | 6.0 | 25.5 | 6.7 | 11.4 |
| 2 | 150000 | 16.7 | 12.5 | 1.5 | 11.5 | 25.6 | 11.3 | 11.4 |
| 3 | 150000 | 12.9 | 12.5 | 1.5 | 6.0 | 24.5 | 9.3 | 11.8 |
| 4 | 150000 | 14.3 | 12.5 | 1.5 | 6.5 | 23.7 | 11.6 | 12.8 |
| 5 | 150000 | 21.8 | 12.5 | 1.5 | 11.9 | 25.1 | 11.0 | 13.6 |
| 6 | 150000 | 25.3 | 12.5 | 1.5 | 5.7 | 25.6 | 12.0 | 13.0 |
| 7 | 150000 | 12.8 | 12.5 | 1.5 | 6.6 | 24.2 | 10.4 | 9.8 |
| 8 | 150000 | 11.3 | 12.5 | 1.5 | 12.3 | 24.5 | 8.1 | 11.4 |
| 9 | 150000 | 12.1 | 12.5 | 1.5 | 5.8 | 24.8 | 9.0 | 10.4 |
| 10 | 150000 | 11.4 | 12.5 | 1.5 | 6.9 | 22.4 | 8.2 | 11.8 |

Undated:

| Day | Committed | Retire, s | Archive, MB | Index, MB | Ledger, MB | Live heap, MB | Restart, s | Start with an empty venue, s |
|---|---|---|---|---|---|---|---|---|
| 1 | 150000 | 0.0 | 12.0 | 1.5 | 5.4 | 23.6 | 11.3 | 12.8 |
| 2 | 150000 | 0.0 | 24.1 | 2.9 | 10.6 | 27.1 | 11.1 | 15.1 |
| 3 | 150000 | 0.0 | 37.5 | 5.8 | 15.8 | 26.6 | 10.3 | 16.7 |
| 4 | 150000 | 0.0 | 48.1 | 5.8 | 21.6 | 35.0 | 10.8 | 18.7 |
| 5 | 150000 | 0.0 | 64.4 | 11.6 | 26.4 | 30.0 | 11.5 | 23.9 |
| 6 | 150000 | 0.0 | 75.0 | 11.6 | 31.7 | 36.7 | 13.2 | 25.2 |
| 7 | 150000 | 0.0 | 92.2 | 18.2 | 37.1 | 30.6 | 8.5 | 25.4 |
| 8 | 150000 | 0.0 | 102.8 | 18.2 | 42.4 | 28.9 | 9.9 | 27.1 |
| 9 | 150000 | 0.0 | 120.0 | 24.9 | 48.2 | 28.2 | 8.0 | 30.0 |
| 10 | 150000 | 0.0 | 130.6 | 24.9 | 53.6 | 28.7 | 10.5 | 31.9 |

## Disk, memory and restart time by day

From `experiments/retention/ten_days.py`: 150,000 groups a day on one shard and two venues, on 4 shared
cores. The dated run retires the previous date each day.

| | Dated, days 1 to 10 | Undated, day 1 | Undated, day 10 |
|---|---|---|---|
| A replica's archive | 12.5 MB | 12.0 MB | 130.6 MB |
| Its index, which is partly mapped to memory | 1.5 MB | 1.5 MB | 24.9 MB |
| A node's live heap | 22 to 26 MB | 24 MB | 29 MB |
| A venue's ledger | 6 to 12 MB | 5 MB | 54 MB |
| Restart of the cluster | 7 to 12 s | 11 s | 11 s |
| The same with an empty venue disk | 10 to 14 s | 13 s | 32 s |
