# A venue's rows, bytes and batches

## Problem

On separate machines at about 105,000 groups/s, the hot venue's engine thread used 0.55 cores and its
socket thread 0.37. That is 5.2 µs of engine time per group, against a target of 2. Memory is slow on
these hosts, so [cache misses](venue-cache-misses.md) dominate. The steps below do not reach the target.

## Method

`experiments/venue-engine/EngineBenchmark` drives the engine on its own thread, in virtual time, with
the mix of `peak.yaml` at 150,000 groups/s. It has no socket, disk, peer or audit. `CompareVenueBuilds`
alternates 61 rounds of 15,000 groups between builds in one JVM, with a busy venue's collector, heap and
no-speculation options. A ratio is the median of the rounds' ratios, and each table lists three JVMs
with different orders of the builds. Every build committed 99.79%.

The host was shared and loaded, so compare only within a table. One build's allocation differed by up
to 80 bytes per group between JVMs, probably through escape analysis.

## Rows, bytes, a view and flat books

These were measured afterwards, with each commit's participant and books in the same SDK. Each row adds
to the one above. The first build took 3.8 to 3.9 µs per group.

| Step | Ratio to the first build | Own gain | Bytes per group |
|---|---|---|---|
| Before | 1 | | 1,112 |
| `484e70be`: locks in rows of 128 bytes, with an object only in recovery | 1.01, 1.00, 1.02 | None | 1,084 to 1,108 |
| `6a0473a8`: the `Outbox` queues bytes | 0.88, 0.90, 0.90 | 11% | 989 to 1,045 |
| `0924cd2c`: `ReserveView` | 0.88, 0.90, 0.88 | 1% | 889 |
| `4240c75d`: flat books | 0.82, 0.79, 0.83 | 8% | 805 to 885 |

The view also saves the socket thread from building records, which this benchmark omits. In the flat
books, an operation reads one row of 32 bytes and one level, where it followed three references before.

A prototype had gone from 3.5 to 1.3 µs and to 84 bytes. It passed slots to the books. The product
keeps the documented `Liquidity` interface, whose orders, fills and holds are 61% of the remaining
allocation.

## Batches and fewer objects per message

Each row adds to the one above, except the last two. The first build took 3.6 to 3.7 µs per group, and
every build allocated 805 to 864 bytes.

| Step | Ratio to the first build | Own gain | Kept |
|---|---|---|---|
| A row holds only the key, and every lock is an object again | 1.00, 0.98, 1.00 | None alone | Yes |
| `ConfirmBatch` loads up to 64 locks in one loop | 0.90, 0.88, 0.93 | 9% | Yes |
| One `SlidingWindow` for all sessions | 0.84, 0.87, 0.85 | 5% | Yes |
| No casts to interfaces, and fewer interface calls | 0.86, 0.86, 0.85 | None | Yes, it adds no code |
| The same, with rows of 128 bytes | 0.89, 0.91, 0.92 | 6% slower | No |
| The same, and the books prefetch price levels (`prefetch-levels.patch`) | 0.91, 0.89, 0.85 | 3% slower | No |

**Wide rows were a wrong guess.** `RowRing.findRow` took 11% of the engine, because each group had its
own cache lines, last used a whole turn of the ring earlier. They also needed two forms of a lock. Narrow rows
win only together with the batch.

`PeerPacer` read every recently used peer session at each poll, which was 2 to 3% of the engine's
profile with 3 to 11 peers. It now reads only those with queued messages. That step was not timed alone.

## The self times that were not casts

Profiles showed much self time in trivial methods: `SessionLayer.onArrival` (5 to 11% of the engine), and
the lambdas and `forwardMessage` of `LatencyInjector` (9 to 16% of the socket thread). We suspected the
secondary supers cache (JDK-8180450). **Removing the casts only moved most of that time** to other methods,
such as `EventExecutor.inEventLoop`, where debug information had put it wrongly.

async-profiler's `features=pcaddr` and the machine code at the sampled addresses gave the cause. The
samples followed a load of `Address.role`. `Router` created an `Address` for each message. It waited in
the delay line, the mailbox and the outbox, and was a cache miss for each later reader.
`Address.ofCoordinator` now returns shared instances, and those self times
left the profile. The benchmark could not show this, since it has one sender.

## Real processes

Two or three clusters ran at once on one host, each with one coordinator node and TLS. Cells are CPU
samples of 2 ms in 15 s for the hot engine / its socket thread / all quiet venues, then percent committed.
Every audit passed.

| Venues, groups/s | Before the second table | With its kept steps | And shared addresses |
|---|---|---|---|
| 6, 60,000 | 2,805 / 2,255 / 10,763; 94 | 2,551 / 2,203 / 10,575; 95 | |
| 4, 50,000 | | 2,174 / 2,343 / 7,248; 98 | 2,014 / 2,189 / 6,459; 98 |
| 5, 40,000, with the `PeerPacer` step | 2,463 / 2,372 / 10,064; 89 | 2,299 / 2,394 / 10,037; 93 | 2,166 / 2,234 / 9,512; 95 |
| The same, on an overloaded host | 1,794 / 1,283 / 7,625; 43 | 1,967 / 1,629 / 8,232; 64 | 2,038 / 1,748 / 8,316; 68 |
| The same again | 1,374 / 1,284 / 6,425; 18 | 1,504 / 1,348 / 7,090; 19 | 1,488 / 1,331 / 6,692; 19 |

The last two rows shed different amounts of work, at load averages of 56 and 75, and say nothing about
cost. In the others, the kept steps save 7 to 9% of the engine and nothing elsewhere. Shared addresses
save another 6 to 7% of both threads, and 5 to 11% of the quiet venues. Separate machines were not measured.

## Quiet venues

With 12 venues at 50,000 groups/s, a quiet venue spent 18% on writing its sockets, 16% on syncs, 12% on
reading and decrypting, 6% on sleeping, and 22% in the engine. No Java method had more than 1.2% of self
time. These costs follow the number of ticks, which was not changed; see [wake-ups](wake-ups.md).
