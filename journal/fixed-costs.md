# The machine's fixed costs

## Problem

`full-size` kept 23 to 25 of 32 cores busy, and `peak` at 2,000 groups/s still 11. Nobody knew why. The aim was to remove that fixed half.

Unless stated, figures are from quiet machines with 32 AMD EPYC cores and one virtual disk, with TLS and fsync. Every audit passed. `experiments/cpu/switches.patch` changes
the variant every 1.5 s of one run, five turns each. **Compare only within a column:** the hosts' disks and steal differ by more than any change.

## What 2,000 groups/s cost

| Threads | Cores | Wake-ups a second | µs for each |
|---|---|---|---|
| 39 quiet venues | 3.95 | 43,700 | 90 |
| Their compilers, 30 s into the load | 1.11 | | |
| Their HTTP timers and monitors | 0.21 | 2,600 | 80 |
| 6 lanes | 1.93 | 25,100 | 77 |
| Their log writers; archive writers | 0.92; 0.31 | 24,900; 6,900 | 37; 45 |
| The nodes' venue sockets | 0.77 | 10,400 | 74 |
| The nodes' compilers | 0.31 | | |
| Hot venue; gateways; load | 0.19; 0.21; 0.16 | 7,700 | 73 |
| **All, with the smaller threads** | **10.4** | **121,000** | |

**Little of it is idle work.** At one group a second, a cluster with 20 venues on eight shared cores used 1.5, a quarter of that in compilers. At 2,000 nothing batches: a group has its own log entries, syncs and writes, and so about 60 wake-ups.
Each runs from a cold cache. Under load the same wake-ups serve 75 times as many groups, so the cost is no floor that the full load adds to. Only waiting removes it:

| Variant at 2,000 groups/s | Cores | p50 / p99, ms |
|---|---|---|
| The product | 10.1 | 34.5 / 55.9 |
| Venue ticks of 3 ms; of 4 ms | 9.5; 8.7 | 34.8 / 56.5; 34.0 / 55.2 |
| The venue sockets' thread reads once in 1 ms | 9.3 | 36.6 / 58.0 |
| Lanes iterate once in 1 ms | 8.2 | 39.6 / 62.9 |

None is adopted. A tick of 4 ms [costs 1 ms](batch-venue.md) where venues do not share a disk. **The target of 29 ms is missed:** of a mean of 34.2, the injected delays are 21.6, three log
entries 5.3, the venues' ticks, engines and syncs 4.8, the archive's sync 1.1 and the client's two hops 1.4.

## What matters under load

`full-size` without faults, six shards on two lanes. A cell is p50 in ms; cores of all threads. The percent committed followed one full lane, and is left out.

| Variant | 130,000/s, slow disk | 130,000/s | 140,000/s, 2.7 cores of steal | 140,000/s |
|---|---|---|---|---|
| Venue ticks of 4 ms, as before | 86; 23.7 | 64; 24.0 | 118; 22.3 | 62; 22.2 |
| **Ticks of 6 ms** | **65; 23.4** | | **90; 21.7** | **56; 21.3** |
| **Ticks of 8 ms** | | | **86; 21.3** | |
| **Reads without the pipeline** | **86; 23.3** | | In all cells | In all cells |
| The venue sockets' thread reads once in 1 ms | 83; 23.3 | | | 59; 21.0* |
| Gateways and clients read once in 2 ms | 86; 23.2 | | | 60; 20.4* |
| The feed's client reads once in 3 ms | 91; 23.6 | | | |
| Lanes iterate once in 1 ms | 89; 23.7 | | | |
| Writes to quiet venues 3 ms apart | 78; 23.3 | | | |
| A trader's writes 3 ms apart | 81; 23.7 | | | |
| Quiet venues on nine cores; each pinned to one | | 62; 23.8 and 58; 23.1 | | 58; 20.2* pinned |
| Lanes on cores of their own; with pinned venues | | 60; 24.1 and 55; 23.0 | | 60; 19.9* with them |
| Others at nice 10; in `SCHED_BATCH` | | 61; 24.2 and 62; 23.9 | | |
| No archive header write; one archive sync in 20 (unsafe, as a bound) | | | 124; 21.6 and 119; 21.7 | |
| No zeros ahead of a log; no scrubber | | | 123; 21.4 and 111; 21.5 | |

\* With ticks of 6 ms, so compare with 56; 21.3.

- **The venues' tick is the one large lever,** and it now grows to 6 and 8 ms while syncs queue (`TickSelector`). A third fewer syncs took a disk write from 0.48 to 0.34 ms, and the quiet venues from
  5.6 to 4.3 cores. This gain is the simulator's: it removes a contention that venues with their own disks do not have. A longer tick adds variance to the delays, and never lowers their mean.
- **The sum of the cores hardly moves.** Each loop takes the next batch when it has finished the last, so a saving becomes smaller batches elsewhere. Latency is the better measure.
- **`DirectReader`** replaces Netty's pipeline and two pooled buffers for each read. It saved 0.08 cores each at the gateways and the venue sockets, which is near the noise. In a gateway's profile, reading
  outside the kernel, TLS and the actor fell from about 8% to 2%.
- **Pinning** gained 6 to 9 ms with the 4 ms tick and nothing with 6 ms, and it [fails under steal](disk-interrupts.md). It is not adopted.
- **The HTTP servers' 25 ms timer** now runs only on a loop that has a socket of a trading port. It took 0.14 cores in the venues and 0.06 in the gateways.
- **Writes are a whole round trip apart,** for its [gain on separate machines](scaling-curve.md). It was not timed alone on loopback at peak. The two rows with 3 ms suggest no loss, and p50 at 2,000 groups/s was 34 ms after it and 35 before.
- With C2's speculation and default thresholds, one run used 23.4 cores against 23.1. The options stay.

**Wrong guess: that the count of disk requests is the limit.** The skeleton makes 57,000 writes a second at 0.29 ms each, and the product 50,000 at 0.48. Removing a quarter of them at the archives gained nothing in the one run, which had steal.

**Gateways and clients stay at about 4 cores each.** The kernel has 48% of a gateway thread and BoringSSL with the C library 19%. No function of ours has over 2%, except the lookups of open requests with 4%.

## A gateway's crash deoptimized the clients

In the two seconds after the crash, 38 and 49% committed, although only a quarter of the clients had lost their gateway. JFR's `jdk.Deoptimization` showed the [known kind of cause](jvm-options.md#what-the-options-leave).
`Dispatcher.runTimers` had a lambda that first runs when a client resends, and C2 had inlined it into the whole event loop. So every thread of the load generator fell back to the interpreter.

| Site that trapped after a fault | Process | Fix |
|---|---|---|
| `Dispatcher.runTimers` | Client | The rare branch is a method of its own |
| `Request.mayHaveStarted`, on a field of an unloaded class | Client | The class is loaded at the start |
| `EventThread.readInput`, at the first paced iteration | Gateway | The same |
| `FeedTail.confirmQueries`, `VenueTraffic.addSample`, `Admission.onWaitEnd`, `ClientConnections.findReplicaOrRedirect` | Node | A method of its own |

A recording of all 48 processes at full size had the last two and `Request`, and 17 sites with one or two traps each, mostly in the JDK and Netty. No venue trapped. No test finds the next such site.

`full-size` with three shards on three lanes ran for 30 s, alternately without and with these fixes and the gateways' warm-up below. **No quiet host was to be had,** so these are all the runs, and only the last column shows a gain.

| Pair | Build | Cores of steal | Committed; p50 / p99 ms | Committed in the three seconds from the gateway's crash |
|---|---|---|---|---|
| 1 | Before | 8.9 | 28.7%; 178 / 1,003 | 25% |
| | After | 7.3 | 45.0%; 152 / 691 | 46% |
| 2 | Before | 8.5 | 38.8%; 161 / 831 | 22% |
| | After | 5.8 | 61.9%; 129 / 693 | 51% |
| 3 | Before | 6.2 | 61.5%; 124 / 646 | 31% |
| | After | 6.8 | 53.3%; 142 / 716 | 42% |
| Earlier, with four of the seven fixes | Before | 13.3 | 1.3%; 472 / 1,681 | 2% |
| | After | 6.2 | 43.7%; 153 / 794 | 28% |

The run with the JFR recording committed 60.3%. The only run with its faults on a quiet host had the first, higher thresholds of the tick, six shards on two lanes and none of these fixes: 82.2% at 76 / 634 ms.

## The first seconds

With no warm-up period, `full-size` committed 6, 7, 15, 34, 67 and 83% in its first seconds. Nodes and venues compile while they are idle, but gateway processes did not.
They now run the nodes' `IdleWarmUp`, with a throwaway client and gateway on real sockets. That was [rejected before](gateway-crash.md), since a restarted gateway cannot tell an idle cluster from a busy one.
It need not: the first returning clients end the warm-up. The warm-up's sockets also no longer space their writes, which had bounded its speed.

| One gateway, 22,000 groups/s on eight shared cores, one run each | Before | After |
|---|---|---|
| The gateway's C2, CPU seconds in the first 3.2 s | 4.1 | 0.3 |
| The load generator's; the three nodes' | 4.7; 1.8 | 4.1; 3.1 |
| A venue's warm-up, s | 20 | 7 to 10 |
| Committed in 6 s | 34% | 32% |

**The target of 95% is missed, and no gain in commits is shown.** At full size, with 4.2 cores of steal, the first seconds committed 4, 11, 23 and 42%. The load generator is still cold, and the nodes' and gateways'
warm-ups end at their 20 s limit. The next step is a warm-up of the generator, without which the figure mostly measures the generator's compiler.

## Other targets

One run each, without steal.

| | Result | Target |
|---|---|---|
| `hot-venue`, 10 s | 95.1% at 54 / 78 ms. Locked liquidity is 88% of the losses. | 97% |
| The hop of Java at 50,000/s: added p50; p99 | 1.1; 2.4 ms | 1; 3 ms |
| HTTP at 20,000/s | 0.8; 0.6 ms | The same |
| FIX at 20,000/s | 1.1; 4.8 ms | The same |
