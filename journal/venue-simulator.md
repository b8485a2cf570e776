# Venue simulator

## Problem

At 300,000 groups/s the hot venue handles 285,000 groups/s on one thread. That is 3.5 µs for each
group, shared by the sockets, the participant and the simulator. The 39 other venues have the
opposite problem: each wake-up costs more than the work that it does.

## Book layout

`SimulatorBenchmark` replays the hot venue's traffic in virtual time. Separate runs of one build
ranged from 1.7 to 5.3 µs per group on the shared machine, so the versions were loaded into one JVM
and alternated every 150,000 groups, 15 times after warm-up, at a load average near 28. The figures
include creating each order.

| Layout | ns per group: min / median / max |
|---|---|
| Linked orders in one pooled `int[]` (commit c3e042f) | 2,545 / 3,875 / 4,570 |
| One contiguous queue for each level, and bit masks of levels (chosen) | 1,647 / 2,513 / 3,237 |
| The same with no queue: `PriceLevel` keeps only its two counters | 873 / 1,328 / 1,917 |

- **Wrong guess: a pool with no allocation would be fast.** Its rows are recycled last in, first
  out, but a level is first in, first out, so neighbors in time end up far apart in memory. The
  profile was spread over the first access to each order, on locking and again on execution.
- **Wrong guess: fragmentation.** A leg takes 2.2 slices in 1.25 fills, and that is stable, because
  makers do not replace slice by slice.
- The chosen layout moves locked slices out of the queue, so execution touches no order. It went in
  together with the bit masks; their separate gains were not measured.
- Transparent huge pages gave nothing distinguishable from noise: medians of 1,827 against 2,485 ns
  in one pair of runs, and 2,860 against 2,513 in the next.
- The last row is a bound, not a candidate: a lock must hold specific resting orders. Numbering
  each level's lots and locking ranges of numbers should come close to it with the same fills, but
  would not record where one order ends. It later replaced the queue: see
  [venue-cache-misses.md](venue-cache-misses.md).
- **Wrong guess: one array for a level's counters and a ring of its orders** would save a cache miss
  per fill. In a later alternating run it took 822 / 1,143 / 2,145 ns, against 830 / 1,091 / 2,041
  for the chosen layout, so it was dropped.

The same code thus has medians of 1.1 and 2.5 µs, depending on what else the machine runs. Four
delays and two throttle checks add up to 0.55 µs. That leaves room at 150,000 groups/s. At 300,000
the simulator takes between half and nine tenths of the budget.

## Delay

A heap of messages costs a logarithmic insertion each, and an exact timer for each costs a wake-up.
Messages go into one bucket for each 1 ms tick, and only the 40 or so buckets are sorted. Rounding
up would add 0.5 ms to each of a group's four hops, and rounding down would flatter the results, so
each message takes the nearest tick. `DelayLineTest` bounds the mean error by 3 µs. The tick's phase
is random, because all JVMs of a host share one monotonic clock and would otherwise sync together.

## Other choices

- Books have no timer. Takers and mid moves are replayed at the next call, for at most 100 ms plus
  the makers' delay, since makers would have replaced any older trade.
- Lock timers ignore backward clock steps. Following a step of -5 s would hold every open lock for
  5 s, which no venue that uses a monotonic clock does.

## CPU time of a whole venue

Thread CPU time of a whole venue with its codecs, without sockets, disk or collector pauses. These
are medians on a shared 32-core AMD EPYC virtual machine, and they vary with its other load. The JVM
is JDK 25 with huge pages, compact object headers and reduced inlining.

| Venue | CPU per group | Allocation per group |
|---|---|---|
| `hot 285000`: 2.5 legs per group | 2.3 to 5.8 µs | 1.7 kB |
| `cold 6000`: 1 leg, with the L2 cache evicted between ticks | 2.1 to 4.3 µs | 1.2 to 1.7 kB |

```sh
mvn -q -Dquick -DskipTests -Ddistribution=dir package
java -XX:+UseSerialGC -Xmn64m -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders \
  -XX:InlineSmallCode=600 -XX:FreqInlineSize=100 -XX:MaxInlineLevel=6 \
  -cp "testing/venue-simulator/target/test-classes:testing/venue-simulator/target/classes:$(echo distribution/target/*/*/lib)/*" \
  io.leglock.venue.book.SimulatorBenchmark hot 285000
```
