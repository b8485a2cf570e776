# Wake-ups and the Raft round

## Problem

At 150,000 groups/s the first build committed 37%. The 39 quiet venues used 9.5 cores for 130,000
thread wake-ups a second, and a log entry took 20 ms or more. See [roofline](roofline.md) for why a
wake-up is so costly.

Unless stated, figures are from 8-vCPU machines with 10 venues at 35,000 groups/s, in three
alternating pairs. The hosts' load changed between runs by more than most of these gains.

## Kept

| Change | Own effect |
|---|---|
| A venue wakes once per 2 ms tick, reads its sockets then, and syncs small writes on its own thread | Quiet venues' wake-ups fell from about 130,000 to 65,000 a second on 32 vCPUs. At 10,000 groups/s, 98.6% committed with p99 82 ms became 99.7% with 61 ms. Single runs, not alternated. |
| Pacing: a venue syncs at most a quarter of the time, and waits at most 4 ms | Quiet venues 1.13 to 1.49 cores, against 1.54 to 1.63 without. Latency within noise. Measured with a 6 ms cap. |
| Unix sockets between nodes on loopback | Quiet venues used less CPU in 5 of 6 pairs, by 5 to 21%. Latency within noise. The guess had been half the cost per write. |
| Propose while earlier entries replicate; write the append and start the follower's sync before applying | Log entry 21.6 to 13.2 ms on a busy 32-vCPU host at 100,000 offered. Single runs. |
| Open groups as bytes; rings and bitmaps in place of hash maps; varints in registers | The ring was measured [later](fewer-syncs.md), the others not alone. Together with the row above, lane CPU did not change measurably at 35,000 groups/s. |

The tick makes each injected delay coarser, so delays are rounded to it at random and keep their mean.
The venue's sync runs after the poll, and the next poll reads the clock again. Syncing inside the poll
would have started the outbound delay before the sync, and hidden the fsync inside the injected latency.

The Raft round was a feedback loop. The leader applied, then proposed; a follower applied, then
synced. Both applications were in series with the round, so a longer round made a larger batch, and a
larger batch a longer round.

## Rejected

| Idea | Result |
|---|---|
| Busy-polling with `Thread.yield`, to keep caches warm | 27 cores, 49% committed at 100,000 offered, against 63% without. One run each. |
| Pinning each event loop to a vCPU | About half the CPU per wake-up, but threads that the JVM started later inherited the affinity, and the run collapsed. One run. |
| Aligning all venues' ticks | No difference: p50 53 to 59 ms against 56 to 58. |
| 3 lanes for 3 shards, so that a leader has its own thread | More CPU (2.0 to 2.1 cores against 1.7 to 1.8) and no lower latency. |
