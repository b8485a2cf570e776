# Threads: one for each replica, two for a busy venue

## Problem

At 150,000 groups/s the hot venue's thread and the nine coordinator lanes were each about 90% busy,
while a third of the machine idled. After a failover one lane had two leaders, and needed more than
its core. Cutting instructions had stopped helping, because the profiles were flat.

All figures are single audited runs of `peak.yaml` on 32 vCPUs, unless stated. The host's other
tenants change a run by more than most rows differ.

## Kept

| Change | Own effect |
|---|---|
| A busy venue's sockets, codecs and delay lines on one thread, and its engine on another | One thread at 0.89 to 0.94 cores became two at 0.52 to 0.69. Capacity rose from 164,000 to 255,000 groups/s, with the next rows. |
| A lane's venue sockets on a second thread | Moves 0.45 to 0.65 cores off each leader. That cost follows the 40 sockets, not the rate. |
| One replica per lane | With the two rows above, 56 and 81% committed became 96 and 73% with 3 shards on a busy host, and 99.1% with 6 on a quieter one. |
| One Raft entry per round, proposed before the last one is applied | 99 against 96 µs, 105 against 96, and 95 against 96, on three 8-vCPU machines at 30,000 groups/s. Latency within noise. |
| A quiet venue syncs on a tick, not between two | Expected: 1 ms per sync. Measured on the same machines: p50 0.3 to 2.8 ms lower, within noise. |
| Append-only index batches, sorted by counting | The indexer thread fell from 0.14 to 0.67 cores to about 0.1. |
| Small first index batches | Before, six of six runs slowed for up to 300 ms when a shard reached 360,000 groups. |
| No `instanceof` on a second interface; UUIDs hashed as bits; larger young generations | Measured [later](fewer-syncs.md): nothing, and 0.05 to 0.26 cores. With the third, the hot venue's pauses went from 12 ms every 0.7 s to 8 ms every 2.3 s. |

## Three shards or six

| Shards and lanes | Quiet host: p50 / p99 ms, coordinator µs | Busy host: committed |
|---|---|---|
| 3 | 36.1 / 63.4, 43 | 57 to 96% |
| 6 | 39.6 / 66.9, 66 | 79 to 93% |

Three shards need half the sockets and syncs, but each leader is then too busy to absorb a backlog.
The reference scenario uses six.

## Rejected

| Idea | Result |
|---|---|
| A vCPU for each leader and hot thread, switched every 2 s within a run | p50 38.0 to 40.0 ms against 39.0 to 40.2 |
| Quiet venues pinned too, three to a vCPU | p50 fell to 34 ms and their CPU by a fifth, but some venues starved and 5% of groups failed. In another run, where builds shared those vCPUs, one venue fell over a second behind, and two locks missed P3. |
| A quiet venue syncs on every tick | No better: the disk slows for every log. |
| JDK 25 | p50 40.3 / p99 67.3 ms against 39.6 / 66.9 |
| [Prefetching](prefetching.md) | No gain |

## Wrong guesses

- The first socket threads dialed over TCP, not Unix sockets, and only a profile showed it.
- `nice` was believed to keep builds from disturbing a run. Linux's autogroups give every terminal the
  same weight, so it did nothing. That may explain some of the noise in earlier entries.
- `-XX:-UseAdaptiveSizePolicy` made the checker collect over 1,100 times, and take eight times as long.
