# Pacing in place of refusal

## Problem

The [first limits](admission.md) took late votes and a 20 ms log delay for overload. They refused groups
on plain `peak.yaml`, refused the whole backlog of each 30 ms pause, and refused 38 to 65% on
[100 and 300 machines](scaling.md) with idle cores. Under real overload they still kept only 104,000 of
about 165,000 groups/s, and a flooding account left the others 80%.

## Method

`experiments/hot-venue` got CPU time per message, pauses and network jitter. A simulated node reads all
of its input, is busy for its cost, and then writes, as an event loop does. The figures of the next
section are **simulated**, with 3 shards and seed 1.

| Case | Setup |
|---|---|
| Pause, hot pause | `peak` with the hot venue and the leaders about 80% busy; a node, or the hot venue, pauses for 30 ms in 2 s |
| Jitter | 100,000/s with no hot venue; 1.5 ms plus a mean of 7 ms per hop, so that 44% miss the lease |
| Step | 75,000/s; the hot venue's round trip rises by 25 ms for good |
| Venue, lane | 250,000/s offered to a hot venue that serves about 90,000, or to leaders that serve about 70,000 |
| Burst | `peak`, and 600,000/s for 1 s of 2; the hot venue is slightly slower than its sessions allow |
| Flood | 75,000/s plus 150,000 from one account; the hot venue serves about 95,000 |

## Designs

Each row adds to the one above it.

| Design | Pause, % | Hot pause, % | Jitter, % | Step, % | Venue, /s | Lane, /s | Burst, /s | Flood: others, % |
|---|---|---|---|---|---|---|---|---|
| 0. Before | 98.9 | 97.1 | 33.7 | 90.9 | 83,200 | 20,900 | 167,000 | 81.7 |
| 1. Budget forecast; windows on each link and the log, from the minimum delay | 99.4 | 94.7 | 48.0 | 85.5 | 89,400 | 46,700 | 139,100 | 95.4 |
| 2. Paced rates in place of windows | 99.4 | 94.7 | 47.7 | 89.3 | 85,900 | 40,800 | 156,200 | 87.3 |
| 3. Start queue in place of the log's rate; a rate for flooding accounts | 99.7 | 93.9 | 49.7 | 87.6 | 89,600 | 48,400 | 154,100 | 98.7 |
| 4. Fewer starts per tick on a saturated loop | | 90.1 | | | | 62,800 | 150,300 | |
| 5. No answer to an inquiry that crossed its CONFIRM | | 95.8 | | | | 63,100 | 146,300 | |
| 6. Mean time to a batch's first vote, in place of the minimum | 99.7 | 97.4 | 46.6 | 89.3 | 89,900 | 63,100 | 157,600 | 99.1 |
| 7. A fixed target queue; other work also shortened log entries | 99.7 | 97.5 | 55.0 | 88.9 | 89,800 | 65,300 | 158,300 | 98.9 |

With no fault, `peak` commits 99.74% in rows 0 and 7, and nothing is refused.

- **The session budget had no slack for a pause.** It counted both messages of a group from its
  admission, although older messages expire before they are sent. The forecast raised the goodput of
  `overload.yaml` with unlimited CPU from 206,400 to 230,200/s. Sending now has a check of its own.
- **That gain has a cost.** The old, smaller budget happened to protect the hot venue in the burst case.
  The rate limit needs 200 ms to take over, so that case is still 5% worse.
- **Admitting a pause's backlog at once was a wrong guess.** It saved the refusals, but slowed the groups
  behind it: p99 rose from 58.8 to 79.0 ms. With the start queue it is 66.8 ms, and 1.3% of the 2 s exceed
  62 ms. A waiting group is late instead of refused, so refusal would still give the better p99.
- **No delay signal controlled a saturated leader.** A submission costs 2 µs and the rest of its group
  36, so one iteration admits work for many. Groups then move in convoys, locks outlive the TTL, and
  inquiries add load. Only a bound on the starts per iteration prevented that.
- **CoDel's minimum does not see convoys.** After a hot pause the venue stayed saturated for 700 ms,
  while the minimum round trip of each lease stayed under 10 ms. The mean over batches shows it.
- **Headroom by share did not protect the other accounts** when CPU was the limit, because they shared
  the queue that the flood kept at its target. An AIMD rate for the flood keeps the queue short.
- **A lasting step in latency costs 2%** over 6 s. It cannot be told from a queue without a probe.

**Repeated RESERVEs then undid much of this**, because a stalled venue makes every vote overdue. Now a link
gets no optional message while it has a queue or a rate limit. `peak` (99.99%) is unchanged by that, and
`wide` commits 99.97% with no refusal.

| | Hot pause, % | Venue, /s | Flood: others, % |
|---|---|---|---|
| Repeats whenever the budget allows | 91.9 | 65,100 | 92.8 |
| None on a congested link | 97.6 | 90,100 | 99.6 |

The forecast also grew from 12 to 20 ms, for slack on slow hosts. That costs the burst case: 152,000/s
against 162,600 (that run also had a longer deferral).

## What real processes showed

- **The start limit must not follow the log delay.** On nine machines it refused 60,000 of 150,000 groups/s
  with loops 70% busy, since that network's delay does not fall with the load. It now follows the length
  of the leader's ticks only. Unused starts carry over, because clients send in batches.
- **A queue behind full links is harmful.** At 600,000/s the queue never drained, and a million groups
  waited for their timeout: 110,000/s committed, with a p99 of 811 ms. Now nothing waits while the links
  refuse a third of the groups. At 96,000/s offered to 15 hot sessions on 8 cores, goodput went from
  29,100 to 35,500/s and p99 from 396 to 67 ms (one run each; the first was being profiled, and the builds
  differ in more).
- **Allowing longer ticks was a wrong guess.** At 200,000/s on three 8-core machines, one run each:

| Mean tick above which the start limit falls | Committed/s | p99, ms |
|---|---|---|
| 2 ms | 66,300 / 23,400 / 52,800 | 116 / 240 / 118 |
| 3 ms | 70,200 / 20,000 / 47,900 | 151 / 278 / 227 |
| 6 ms, two of the machines | 55,700 / 48,900 | 169 / 221 |

## Full size

Commit `9df3d32` on a 32-vCPU virtual machine with 6 shards: one audited run each, with no violation.
The command is `./leglock run scenarios/NAME.yaml --output D --duration 10 --set warmUpSeconds=20`, with
15 s for `dead-venue`. Other speed-ups are in this build too, so these are not admission's gains alone.

| Scenario | Committed | p99, ms | |
|---|---|---|---|
| `peak` | 99.74% | 66.8 | 0.03% refused |
| `wide` | 99.42% | 75.3 | None refused |
| `overload` | 170,900/s | 116 | The host was busy |
| `overload-bursts` | About 155,000 and 200,000/s in the two bursts | 98 | The first had a 200 ms dip |
| `flooding-account`, the others | 99.71% | 69.0 | The flood commits 6,500/s |
| `doomed-groups`, the others | 99.72% | 66.2 | |
| `slow-venue`, groups that avoid it | 99.79% | 69.2 | 91% of its own failures are refusals |
| `throttled-venue`, the same | 99.59% | 65.8 | 113 throttle rejects |
| `dead-venue`, the same | 99.87% | 65.3 | |
| `hot-venue` | 90.8% | 75.5 | 6 legs 86%; the largest legs 56% |

**Three targets are missed.** Steady overload keeps 85% of the best burst's goodput, where 90% is the aim.
The generator and the refusals take four more cores of the same machine, and a log entry takes 9 ms in
place of 3. Thin books lose 6.8% to conflicts, probably because each sync on the shared disk lengthens a
lock. And a venue that cuts its limit without notice rejects what is already in flight.
