# Shedding at the gateways

## Problem

Reading, looking up and refusing a submission costs a leader about a fifth of a commit. At four times its capacity that leaves a quarter of the goodput. Once
the lane reads more slowly than submissions arrive, they expire in its sockets, and it commits almost nothing. [`SendWindow`](gateway-tier.md#overload) only delayed the same refusals.

## Options

| Option | Verdict |
|---|---|
| Refuse at the gateway without `lookedUp` | Not built. It refuses known IDs (P2). |
| Batches of IDs that the leader looks up | The lookup is a third of a refusal's cost. It remains as the fallback. |
| **Batches that a follower looks up, at a position that the leader reports** | Chosen. The leader answers one read in 10 ms for each gateway thread. |
| A rate for each gateway | Not built. It needs each gateway's demand, and favours the one with the flood. |
| **One rate for every account** | Chosen. One number gives max-min fair shares. |

## Simulated

`TimedRun` with one shard whose leader commits about 13,000 groups/s, and 50,000 offered. Commits a second over 2 s, which include the end of the ramp.

| Build | Goodput |
|---|---|
| Before | 3,300 to 4,600 |
| Gateways ask for the limit after a refusal | 2,800 |
| The leader pushes the limit | 11,700, and 12,500 after the first second |
| Final | 11,800 |

- **Asking was a wrong guess.** The question waits behind the flood, and the leader's queue refuses nothing for its first second.
- **A held submission must not go to the leader at its start deadline.** On starved cores, real processes committed 0.08% of 108,000 groups/s with that rule, and retried 3.3 million times.
  It now waits for its lookup. A retry also waits until the lane has read the earlier attempt, which used to hold only for first attempts.
- **The overload moved the leadership every 1 to 2 s,** since a leader's own load raises the delay that it compares with its followers'. A step to nine times the capacity of a slower leader
  committed 2,400 groups/s over 5 s. Without those moves it committed 4,800, and reached the capacity after 2 s. The cost is that an overloaded leader on a slow host leaves 3 s later.

Resubmissions of known IDs and status reads are not shed. A limit also bounds no backlog that formed before it began.
