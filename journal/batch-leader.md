# A leader without objects

## Problem

A leader's thread took 15 µs and allocated 7.6 KB for a group. Its profile was flat by method, but codecs and protocol logic were 76% of it.
[Rows](leader-rows.md) had not removed the objects: the leader rebuilt the group for BEGIN, for each vote and for each repeat.

## Decision

- SUBMIT, VOTE and RESOLVED are fixed-width, and the leader reads them through views. Validation, limits and the fill check run on those views.
  `GroupTerms` and `GroupKey` give the records and the views one copy of each rule and hash.
- **The log and the reply keep the archive's compact bytes.** The plan was fixed-width log commands. But the archive must stay compact, so each of
  three replicas would then encode every leg and fill, and a leg would take 24 bytes of log in place of about 8. Now the leader encodes once, and everything after it
  copies. No stored format changed. The fixed-width log was rejected by this count, and was not built.
- A group has two reused rows: `OpenGroup` on every replica, and `LeaderGroupState` at the leader. One row was planned. It would put unreplicated state
  into the replicated table, and save about three loads that are prefetched anyway. It was not built.
- A row is a pooled object with one byte array. An accessor over a flat array is itself an allocation at each lookup, about twelve times a group.
- Entries and venue answers are handled 48 at a time, after loops that only load their rows.
- The lease and repeat timers cover a range of sequence numbers, usually one entry's BEGINs. The resend timer is still 24 bytes of a primitive queue for each group.
- Refusals share one quorum check for each round of heartbeats.
- Limits and `maxNetCost` add doubles, and use `BigDecimal` only within 1e-9 of the limit (`DecimalSum`), so the result is exact.

## Method

`LoadedShard` runs three lanes with their real logs and archives at 150,000 groups/s of virtual time, with 40 venues and 3,000 tokens, without sockets or TLS.
`LeaderBenchmark` prints its cost, and `experiments/cpu/CompareLeaders.java` alternates builds in one JVM. The host was an EPYC with a load average of
30 to 50 on 32 vCPUs, so only the ratios mean much. Separate JVMs differed by 25% on one build.

## Each step

| Step | Leader's time, to the row before (quartiles) | Leader's bytes a group |
|---|---|---|
| 635c7052, real processes | | 7,600 to 8,800 |
| Views and pooled rows | [On real processes](#real-processes) | 2,280 on overloaded real processes |
| Reused buffers for Raft's appends and log writes | Not timed alone | 790 |
| Prefetching in short loops of one level each, 48 commands at a time | 0.91 (0.83 to 0.98) | |
| Batches of venue answers; no copy of a full batch; cached limits | 0.97 | 700 |
| Reused archive chunks; no iterator or boxing in a lookup | Not timed alone | 200 |

What remains is the entry that Raft retains, the index's keys and one `Requester`.

| Workload, alternating | Time | Bytes |
|---|---|---|
| Numbered markets and UUIDs | 1 (8.1 µs on that host) | 198 |
| Named markets, text IDs and trade dates | 1.20 (1.14 to 1.28) | 249 |
| Those, with quantity, notional and collar limits and `maxNetCost` | 1.37 (1.25 to 1.55) | 257 |
| `maxGroupsPerSecond` on every account, counted by the same lane | 1.21 (1.03 to 1.28) | 1,125 |

A rate-limited group waits for a permit, so it is still copied into a `Submission`. The largest cost of named markets is the first load of each instrument, 5%.

## Real processes

One run each, with TLS and the audit, on 32 vCPUs of an EPYC host whose steal changed between runs. So these do not compare builds well, and the steps above were not
timed separately here. Times are thread CPU for each group that the lane committed. The new build has the embedded gateways, which 635c7052 lacks.

| Build, shards, venues, offered | Steal | Committed; p50 / p99 ms | Leader's lane | Venue sockets | Follower's lane | All coordinator threads |
|---|---|---|---|---|---|---|
| 635c7052, 1, 8, 50,000/s | 0 | 99.6%; 50 / 90 | 16.6 µs, 7,700 B | 6.3 µs | 4.0 µs | 42 µs |
| New, 2, 40, 150,000/s | 0.4 | 93.7%; 59 / 157 | 13.8 µs, 390 B | 9.0 µs | 3.0 µs | 43 µs |
| New, 1, 8, 150,000/s, profiled | 0.3 | 44%; 404 / 1,093 | About 8 µs, refusals included (*estimated* from the sample count) | | | |
| The same, not profiled | 2.5 | 1.8% | | | | |
| New, 1, 40, 150,000/s | 0.7 | 6.4% | | | | |
| New, 3, 40, 150,000/s | 6.4 | 31% | | | | |
| New, 6, 40, 150,000/s | 8.1 | 0.4% | | | | |

On five loaded cores at 30,000 groups/s, the first step committed 71% with 22.9 µs on the lane, and 635c7052 57% with 25.9 µs.

**The allocation target is met. The targets of 6 µs, of 25 µs for all coordinators, and of 150,000 groups/s on one shard are not.** With two shards each lane used
0.97 cores, well above what `LoadedShard` predicts. No profile of that run exists. A busy loop runs more iterations with smaller batches, so its cost for a group may overstate its limit.

One shard does not fail at its lane. Reproduced with one node at 100,000 groups/s, the embedded gateway's thread used 0.96 cores and the lane 0.56. Most SUBMITs reached the lane after
their timeout, and the run did not recover. The gateway's window of 8,192 requests for a link may also limit one shard, which was not tested. `ShardResource` also
reads a late timer as congestion, so steal lowers the start rate while the lane sleeps.

The default counts of shards and lanes are unchanged, since these runs cannot rank them.

## The first groups

A node now runs the venues' `IdleWarmUp` on a throwaway gateway and shard, if any venue has `highLoad`. With one node, two venues and 30,000 groups/s from the first second,
on five loaded cores, the first four seconds committed 43, 85, 105 and 100% of the rate, against 12, 13, 12 and 42% without it. The build without it also
lacked the venues' warm-up. With three nodes on those cores the compilers did not finish within the 20 s limit, and the run committed 18 to 33%.
On 32 vCPUs with 2.6 cores of steal, `peak` on three shards with no warm-up period committed 29, 53, 95, 86, 45 and 31% in its first seconds, so the target of 95% is not met.

## Wrong guesses

- **Without objects the leader would be bound by instructions.** It waits for memory. The first build spent about 30% in first loads of rows, index filters and grants.
- **One prefetch loop suffices.** With validation and two tables in its body, few misses overlapped, and the loop itself took 11%.
- **Speculation in the JIT would gain 25% again.** One run each gave 8.4 to 8.8 µs with it and 8.2 to 10.1 without, which is within the noise.
- The allocation test first failed because its own network buffer shrank after each burst, and was counted when it grew again.

## What is left

| Share of the leader | Work | Idea |
|---|---|---|
| 9% | The archive's index, for each new ID | Look up a frame's IDs together. Staging the SUBMITs would cost about half of the gain (*estimated*). |
| 8% | Prefetching rows | Smaller rows |
| 5% | Finding the grant by the token's name | A gateway sends a token's index |
| 12% | Framing and parsing eleven messages a group | One CONFIRM and one RESOLVED for many groups |
