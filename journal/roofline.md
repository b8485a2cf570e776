# The roofline, and why the first one was wrong

## Work per group

A group has 4 legs on 2.55 venues. These counts follow from the protocol.

| | Messages in / out | Bytes to disk | Syncs in series |
|---|---|---|---|
| Client | 1 / 1 | | |
| Shard leader | 6.1 / 6.1, and 4 log commands | log entries, and 88 in the archive | 3 |
| Each follower | 4 log commands | the same | |
| Each venue of the group | 2 / 2 | 45 | 2 |

System calls, wake-ups and syncs are per batch, so they depend on the number of links and logs, not
on the rate. With 6 lanes, 40 venues and a batch every 2 ms there are 240,000 socket writes and as
many reads per second: 1.6 of each per group at 150,000 groups/s. The 40 ledgers need 20,000 syncs a
second and the 6 logs about 6,000: 0.17 per group.

## The first estimate

At about 100 ns for each encode, decode or table operation, a leader needs about 6 µs per group, a
follower 1.5 µs and the hot venue 3 µs. With 8 µs per socket write that came to about 24 µs of
coordinator CPU per group, and a hot venue that is half idle at peak. Single-threaded drivers agreed:
1.1 to 1.5 µs for the participant, and 2.9 to 4.0 µs for the whole venue.

Real clusters needed two to three times as much.

## What the machines really do

A pointer chase, with huge pages, on the shared 32-vCPU AMD EPYC virtual machines:

| Nanoseconds per load | Busy host | Quieter host |
|---|---|---|
| 256 KB, running | 6 to 8 | 4 to 6 |
| 256 KB, after a 2 ms sleep | 94 to 167 | 12 to 31 |
| 4 MB | 156 to 203 | 18 to 25 |
| 64 MB | 206 to 231 | 123 to 146 |

Other tenants take the L3 cache, and on a busy host a thread that sleeps loses its L2 too. A group
waits 30 ms between its steps, and some thousands are in flight, so each step starts cold. The unit
of cost is the cache miss, not the instruction. The profiles are flat for that reason: no method of
the coordinator or the hot venue has more than 9% of the samples.

The disk, with 4 KB `O_DIRECT | O_DSYNC` writes to preallocated files:

| Writers | Syncs/s | p50 / p99 ms |
|---|---|---|
| 1 | 5,051 | 0.17 / 0.52 |
| 46, each every 4 ms | 11,313 | 0.53 / 1.61 |
| 46, each every 2 ms | 21,880 | 1.34 / 2.89 |
| 46, unpaced | 30,195 | 1.45 / 2.96 |

A group waits for five syncs, and for half of the one before each log entry. So 46 logs on one disk
add about 9 ms, where the p50 target allows 5.6. In simulated time, with unlimited CPU and 1.6 ms per
log entry, p50 is already 29.0 ms and p99 55.1 ms.

## Where the CPU goes at 150,000 offered

One run on the quieter host with 3 lanes and 9 shards, 139,000 committed a second:

| | Cores | Of which kernel | Wake-ups/s |
|---|---|---|---|
| 9 coordinator lanes | 7.9 | 2.7 | 21,000 |
| 9 log writers | 1.0 | 0.8 | 24,000 |
| Hot venue, one thread | 0.9 | 0.02 | 440 |
| 39 other venues | 7.0 | 3.3 | 61,000 |
| Load generator | 1.8 | 0.9 | 2,400 |
| Idle | 11.9 | | |

The hot venue's thread and the lanes are both near 90% busy while a third of the machine is idle.

| Lanes, shards (one run each) | JDK 17: committed, p50 / p99 ms | JDK 25 |
|---|---|---|
| 2, 6 | 72%, 74 / 134 (host busy) | 83%, 47 / 89 (host busy) |
| 6, 6 | 89%, 45 / 80 | 89%, 64 / 99 (host busy) |
| 3, 9 | 93%, 45 / 76 | 91%, 60 / 99 (host busy) |

## Where the time goes

With [more threads](threads.md), no thread is saturated at 150,000 groups/s. Mean milliseconds per
phase, sampled at the leaders, warm-up included:

| | 10,000 groups/s | 150,000 | Injected latency alone |
|---|---|---|---|
| BEGIN, DECISION and OUTCOME entries | 2.3, 2.2, 2.5 | 2.6, 2.4, 2.8 | |
| Vote of the hot venue | 15.4 | 14.8 | 10.5 |
| Vote of another venue | 16.8 | 17.9 | about 12.3 |

So load hardly matters, and the disk does. It completes 45,000 to 60,000 requests a second for about
20,000 syncs, and is flushing over 90% of the time. A request waits 0.35 to 0.45 ms. A sync is a data
write, usually an inode write, and a flush, because this ext4 has no journal and writes a changed
modification time even for `O_DSYNC`. A group waits about seven sync times, or 8 ms. Some 35 hand-offs
between threads take the other 8. On a quiet 8-vCPU machine with 16 logs, p50 is 29.5 to 30.7 ms at
30,000 groups/s.

Flushing through a second, unmodified file would skip the inode write. It was not built, because no
file system documents that as durable.

## What would move it

1. A disk for each process, as a real deployment has.
2. Several engines in the hot venue, each with its own shards and ledger. One engine saturates at
   255,000 to 286,000 groups/s, and committed 298,000 on a very quiet host.
3. A leader that needs half the CPU, so that three shards are enough.
