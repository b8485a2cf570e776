# Pushing outcomes

## Problem

Every feed reader polled every leader, and the leader's lane decoded all outcomes since the reader's cursor to find those of one account.
At 20,000 groups/s, 200 readers of an idle account cut trading to 44%. The main benchmark has 3,000 readers at 150,000 groups/s.
[How outcomes are pushed](../docs/outcome-stream.md) describes the result.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Who filters by account? | The gateway, from one copy of each shard's tail | The leader, for each gateway thread. That sends each outcome once instead of once for each gateway, but the leader's work grows with the readers, and a gateway has nothing buffered for the 750 streams that fail over to it. |
| Push or poll between leader and gateway? | A long poll. It needs no window, lease or resubscription, and the client library already follows redirects. | A push with a window, which saves one inbound message for each sync |
| Which thread reads the tail? | The lane, once for each sync and not for each gateway. It checks and copies the records, and decodes one. | A node thread for the tail. The lane owns the sockets, so it would still write each page, and would wake another thread to save the copy of about 100 records. A follower learns of a commit later, and would need archive syncs of its own. |
| Which thread reads older outcomes? | One reader thread for each node, with the search. The lane only sends the page. | |
| How does a push join its reply? | The bytes travel during the archive's sync, and a 13-byte mark precedes the replies. | Holding the reply until the push arrives adds latency. Holding the push for the client's next reply needs 20 ms on average. |
| What does a push carry? | The whole cursor, so that a client stores a string and needs no cluster ID or shard count | Changed positions only. That saves about 5 bytes for each shard, and matters from some dozens of shards. |
| What is an HTTP event? | A batch | An outcome. Then each event needs its own cursor, or a break within a batch repeats outcomes. |
| The buffer | Reused chunks of 240 KiB under a read-write lock | An immutable array for each page, of which 16 MB/s would survive each young collection |

Only the chosen options were built, and the variant without marks below. The reasons against the others are estimates.

## Measurements

Polling readers, on a quiet 32-core machine: 8 venues, 3 shards, 20,000 groups/s, TLS, every audit passed. Each reader has its own token for a nearly idle
account, and reads every 100 ms for 8 s. Three runs each, alternately, with the Java and the HTTP case side by side on 16 cores each.
The second commit also has the gateway tier and a faster leader, so compare each with its own row without readers.

| | `635c7052` | `20f61daf` |
|---|---|---|
| No reader: committed; p99; leader's lane busy | 98.8 to 99.2%; 75 to 79 ms; 36 to 38% | 99.6 to 99.9%; 65 to 66 ms; 38 to 39% |
| 200 Java readers | 43.5 to 47.5%; 944 to 960 ms; 68 to 96% | 99.9 to 100%; 68 to 75 ms; 50 to 54% |
| Java readers that lag | 200 | 0 |
| 60 HTTP readers: committed; p99 | 87.3 to 94.8%; 111 to 177 ms | 99.3 to 99.8%; 71 to 74 ms |
| HTTP readers that lag; cores that they add to the nodes | 60; 3.7 to 4.3 | 0; 2.2 to 2.7 |

The lane still gained 11 to 16 points. Its tail polls and linearizable reads were unpaced, so `dffdb01e` limits the reads to 100 a second, and lets news of a
sync wait 4 ms for the next outcomes. Its gain is not measured. The HTTP case's cores include the compilation of paths that were cold, and were not profiled.

Streams, with `experiments/outcome-stream/measure_streams.py`: 600 clients, 2 gateways, 3 shards, 4 venues. These are single runs on a machine with a load
average of 35 to 45, so only the medians mean much. The audits passed. `no-marks.patch` is the first row.

| | Committed | Reply to push: p50, p99 | Gateway writes for each outcome, to clients and lanes |
|---|---|---|---|
| Without marks, 10,000 groups/s | 94% | 3.8 ms, 27 ms | 2.06 |
| With marks, 10,000 groups/s | 70%, with stalls of a second | 0.004 ms, 22 ms | 1.15 |
| With marks, 5,000 groups/s | 99.9% | 0.004 ms, 0.043 ms | 1.92, with less batching to the lanes |

A delay of 4 µs means that the client read both from one frame. On the quiet machine at 75,000 groups/s, `full-size.yaml` had a p99 of 3 ms with 600
clients, and of 19 ms with 3,000, when the machine was out of CPU. At 150,000 groups/s trading itself collapsed, and the p99 was 863 ms or more. So the target of 20 ms is
not shown at the peak.

## Wrong guesses and failures

- As first written, no push could join its reply. A host writes the output of a batch of input before it polls the actor, so the fan-out now also runs in `onInputEnd`.
- A stream sent no heartbeat until it had caught up on some shard. A long backlog without an outcome of its account would have made the client time out and start again for ever.
- Readers at nearby positions share a page of the archive. But position 0 stays valid after a recovery, so a stale cursor that joined its page was accepted, and its reader
  got every outcome again. An independent test found that, and that the union of the readers' accounts could exceed a request frame.
- The buffer of 256 MiB did not fit a gateway's old generation, which cost full collections of up to 1.2 s; see [gateway membership](gateway-membership.md).
- A drop copy's test assumed that a second read interleaves the shards as the first did. Polling in rounds had made that true by accident.

## What is left

- The tail has its own client thread and connections. That thread took 0.07 to 0.14 cores in each gateway above, and each poll costs the lane a read and a write.
  On a gateway thread's links, both would join writes that happen anyway.
- A cursor outside the buffer cost a scan of all accounts from its position on, until the [account index](account-history.md).
- A gateway reads one page at a time from each shard, so a slow link bounds a catch-up to 256 KiB for each round trip and shard.
