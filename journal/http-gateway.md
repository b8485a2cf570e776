# HTTP gateway

## Problem

A submission takes about 25 ms, so 20,000 groups/s means 500 open requests, and thousands during a
failover. They must not hold threads, and a slow client must not hold unbounded memory.

## Decisions

- **Only submissions are concurrent within a pipeline.** If a status read ran beside an earlier
  submission, the connection could carry COMMITTED and then PENDING, which breaks monotonic status.
  The cost is that pipelined reads take one round trip each.
- **No `HttpObjectAggregator`.** It writes its own 413 and 100 responses, ahead of earlier pipelined
  ones, and has one size limit for all routes. `Exchange` collects the body after the token check.
- **One idle timer.** Only a complete request or a written response is progress. That covers silent
  clients, slow senders and clients that never read.
- **Unknown query parameters are errors.** Otherwise `PUT /v1/kill-switch?acount=A0007` would halt
  every account.
- **The operator page reads the cluster through its coordinator.** A browser then needs to reach and
  trust one node. Venues serve their status with no token, so the page never sends them one.

## Measurements

`HttpBenchmark` (at 8e5d6c6; `leglock benchmark` replaced it) at 20,000 groups/s, on a machine with a load average of 16 to 36 from other jobs.
Each cell lists p99 in ms for six consecutive rounds of 5 s, from a cold start.

| Behind the gateway | p99 |
|---|---|
| Instant coordinator, default G1 | 740, 58, 48, 40, 24, 7.5 |
| Instant coordinator, parallel collector with 1 GiB young | 554, 53, 44, 9.3, 3.8, 7.9 |
| Real cluster, 4 venues | 3,266, 3,494, 2,786, 366, 65, 54 |

The median with the instant coordinator is 0.6 to 0.7 ms, including the load generator and the binary
protocol. The p99 does not show the goal of 2 ms. Collector pauses were 5 to 7 ms every 2.4 s, or
0.3% of the time, so they do not explain it; a quiet machine is needed to separate the gateway from
scheduling noise. The real cluster took 15 s to warm up, and cleared its backlog at 29,900
responses/s through the one gateway.
