# Peak load on a real network

## Problem

On separate machines the first release committed 36 to 84% of the peak at a p50 over 100 ms, with idle
cores. Each venue round trip had 10 ms that nobody could explain.

## Making the time visible

Every process now times one group in 128 (`Stage`). A venue reports its own share of a round trip and
a leader its own share of the latency, so no stage needs a common clock. The first run's stages added up
to 136 ms, against a p50 of 134.

## The roofline

| Per committed group | Count | At a 2.7 ms round trip |
|---|---|---|
| Round trips in series: the client, three log entries, two to the venues | 6 | 16 ms |
| Syncs in series | 5 | 3 ms |
| Thread wake-ups in series | about 30 | 3 ms, at 0.1 ms each |
| Injected delay: the slowest vote and the fastest execution | | 23 ms |

So a p50 of 45 ms is the limit here. Packets do not grow with the load. They number peers times
batches: 39 cold venues, in both directions, every 2 ms, are 39,000 a second at each node.

A TCP echo program, with no Leglock code, gave the cost of packets on this overlay network:

| Connections, message size | Interval | Round trip p50 / p99 ms |
|---|---|---|
| 6, 2,100 bytes | 2 ms | 2.1 / 5.1 |
| 42, 300 bytes: the same bytes | 2 ms | 3.5 / 9.4 |
| 42, 300 bytes | 1 ms | 5.2 / 15.3 |

Two tunnel threads are each over half busy at the second row, and replication and clients come on top.

## Steps

Each row is one audited run of `peak.yaml` for 12 to 20 s, on twelve 8-core virtual machines with TLS.
Other tenants took up to 2 cores of a machine, and the machines changed between the groups of rows. So
only large differences mean anything. "Network" is the part of a confirm round trip outside the venue.

| Nodes, shards | Change | Committed | p50 | Log entry | Network | Segments/s per node |
|---|---|---|---|---|---|---|
| 3, 3 | Before | 51% | 134 | 22.5 | 15.1 | 60,000 to 81,000 |
| 3, 3 | [Streaming appends](raft-core.md), still one entry per round | 51% | 103 | 13.8 | 14.5 | 68,000 to 87,000 |
| 3, 6 | The same, two runs | 68, 64% | 137, 144 | 22 | 15.5 | 100,000 |
| 3, 3 | An entry every 2 ms whatever is in flight; no sync spacing | 70% | 80 | 7.8 | 11.9 | 78,000 |
| 3, 3 | An entry every 3.6 ms, and 4 ms venue ticks | 65% | 78 | 7.9 | 10.9 | 60,000 |
| 3, 3 | [One admission controller](one-admission-controller.md), two runs | 66, 72% | 89, 75 | 7 to 9 | 11 to 14 | 65,000 |
| 3, 3 | The leader runs all queued tasks | 71% | 80 | 8.1 | 9.3 | 61,000 |
| 3, 3 | [Less leader CPU](leader-cpu.md), on other machines | 82% | 84 | 8.9 | 9.8 | 62,000 |
| 3, 6 | Shared venue connections; rounds of 2.4 ms | 84% | 115 | 14.4 | 15.0 | 70,000 |
| 3, 6 | Rounds and ticks of 4 ms | 95% | 86 | 9.3 | 10.1 | 61,000 |
| 6, 6 | Rounds of 3 to 4 ms; the hot venue lost 1.5 cores; three runs | 86 to 88% | 73 to 78 | 6 | 8 | 48,000 to 62,000 |
| 6, 6 | Rounds of 3 ms; a quiet hot venue that no longer decodes on its engine | 97.9% | 62 | 4.8 | 5.1 | 64,000 |
| 6, 6 | The same with 3 ms venue ticks | 98.7% | 62 | 4.9 | 5.1 | 58,000 |

**The unexplained 10 ms were mostly in the leader.** A temporary timer showed that a venue's answer waited
7.3 ms in the leader's task queue. Each loop iteration gave tasks 0.5 ms and client input 1 ms, so a busy
leader preferred new groups to the votes of those that it had started. Running every task that precedes
the iteration cut that wait to 2.1 ms, and expired leases from 226,000 to 31,000. The commit ratio stayed,
because admission then refused what the saturated thread could not do.

**One leader cannot carry 50,000 groups/s on these machines.** A cache miss costs 150 to 230 ns there, and
a group 15 µs of a flat profile. Six shards fit, but doubled the packets. So all lanes of a node now share
one connection to each venue (`VenueSockets`).

**Batching has two rules and no setting.** Small writes leave in rounds that are spaced by their count
(`Router`), and log entries are spaced by their size (`CommandLog`). They replace `WritePacer`,
`WriteQueue`, the held votes and `maxWritesPerSecond`. A round spends 1.5 ms of the lease on average.

## What failed

- **Spacing only the entries.** RESERVE and CONFIRM leave when an entry is applied, so this bounds the
  packets and spends no lease. It works only with one leader per connection, and went with three shards.
- **The suspects were wrong.** The venue's fsync and its engine each took about 1 ms, even before sync
  spacing was removed.
- **Removing sync spacing.** On one machine, whose 58 logs share a disk, p50 rose to 49 to 56 ms, against 37 to 41 for
  the first release in alternating runs. With the spacing restored and shorter rounds on loopback, measured together,
  it is 41 against 37 to 38, and p99 is 65 against 59 (two quiet pairs; a noisy one gave 56 against 42). The first
  release ran on Unix sockets without TLS, but one machine is probably still a little slower than it was.
- **Longer venue ticks** save packets, but 3 ms is as long as the fastest venues' whole delay. They stay at 2 ms.
- **JDK 25, the parallel collector and a 2 GiB young generation:** 70% against 64%, within the noise.
- **No deferral of contended RESERVEs:** 96.5% against 98.7%, with six times the lock conflicts, but also a
  slower hot venue. A tenfold threshold, on JDK 25, gave 95.4%.
- **Nineteen 5-core machines:** 91 and 93%. A coordinator with 3 busy cores seems to reach its host's quota.
- **Six shards on two lanes, and twelve on four:** 46 and 50%, on machines that the probe had rejected.
  They say nothing about lanes.

Three changes have no figure of their own. A busy simulated venue now ticks every 1 ms in place of 0.5, to send fewer
packets. A message that cannot round down to a past tick passes that rounding to a later one, which keeps the mean
delay. And a node has its venue thread even on two cores.

Standby connections were not measured again, and remain.

## Against the old transport

On the fifteen hosts of [the final runs](../docs/performance.md), `ffc31e97` alternated with a build that had
the stage timers but still the first release's Raft, admission and transport. That build ran for 20 s, and this one for 60.

| | Committed | p50 ms | p99 ms |
|---|---|---|---|
| Before | 96.6, 76.5, 89.7% | 83, 79, 94 | 179, 234, 186 |
| `ffc31e97` | 98.5, 99.1, 87.4% | 58, 58, 66 | 132, 111, 170 |

So the code gained about 25 ms. Much of the commit ratio in the table of steps came from six coordinator machines and a
fast hot venue.

Nine runs gave no result. One hung and was not diagnosed, and two more then found its port in use. The hosts of the
30-machine run did not all join. Two runs lost a machine, and three were stopped early, among them `restart-all`.

## What is left

1. The hot venue's one engine thread. Whenever its machine loses a core, votes wait 5 to 7 ms for it.
2. A round trip under load takes twice the idle one. One connection for all venues of a host would
   remove most packets, but real venues share no host.
3. The leader's CPU per group.
