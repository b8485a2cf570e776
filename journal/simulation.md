# The deterministic simulation

## Bugs that it found

| Bug | How often | Fix |
|---|---|---|
| **Committed entries lost.** A replica was removed, which discards its log, and was then placed again. One voter lagged, one had an empty disk and one was down. The restart probe assumed that a good disk covers its own acknowledgements, so the replica elected the lagging voter, which reused sequence numbers. | 1 in 40,000 seeds | The removal's tombstone bounds the probe's floor and term. |
| **Election storm.** A candidate began a new election whenever a peer's restart token changed. With delayed messages, old and new tokens alternated, and each election caused more replies: 75,000 elections in about 4 s. The first fix turned it into a storm of appends. | 41 in 15,000 | See [replica restarts](replica-restart.md). |
| **Ballot starvation.** With peers cut off, restarted venues that could reach no quorum kept outbidding the one venue that could. | 2 in 4,000 | After a backoff, a venue probes for a quorum before it bids. |
| **Relay through removed replicas.** A logon with the old membership replaced a venue's newer placement. Cut off from the leader, the venue then asked only nodes that had left. | 2 in 15,000 | It asks the nodes of both lists. |
| **A shard moved before its first election.** A majority of its initial nodes left the placement and restarted with nothing stored. They opened no replica, so the shard never got a leader. | 3 in 100,000 | An initial node opens its replica until the group has removed it. |

It also showed that a restarted venue cannot finish a COMMIT decision with the shard alone (14 of
the first 500 seeds). That follows from the rule for old disks, so the check excuses that case.

## What made it better at finding bugs

The election storm broke no invariant, since the cluster recovered after healing. It showed in the
branch counts, where one seed had 95% of a counter's total. `NO_MESSAGE_STORM` was added for it.

The first version drew from one mix of faults, and passed 8,000 seeds with no safety violation. The
mutants showed how little that said about the restart rules, which need several particular faults
within one group's life. Runs now use one of three profiles, two of which concentrate on one venue's
disk or on replicas.

| Mutant | Failing seeds, one mix | First failing seed, with profiles |
|---|---|---|
| Restarted venue counts in any quorum | 3 of 640, first 351 | 34 |
| Restarted venue writes a tombstone for an old group | 5 of 192, first 96 | 1 |
| Majority of the venues is a quorum | 3 of 192, first 94 | 10 |
| Venue answers ABORT without a tombstone | 0 of 640 | 99 |

The last one also needed a check of the rule itself (a venue that answered ABORT never reserves),
in place of waiting for a broken group.

## What it missed

Ballots that preempt each other when every sync takes 100 ms were found on real processes. Every
liveness check here had healed the disks first. One of them now runs with slow disks. It was added
after the fix, and has not been run against the old code.

Of 31 mutants written, two survived 20,000 seeds each and were taken out of `mutants.txt`. The
[manual](../docs/simulation.md#limits) lists them. Keeping a restarted venue's earlier
acknowledgements may be harmless, because its replay already covers every group that it had
acknowledged. That is a guess, not a proof.

## Nine busy cores of 32

`simulate` on JDK 25 with `-Xmn4g` used 8.7 of 32 cores. We first suspected its four collector threads, but
pauses were 2% of a 40,000-seed run. Thread dumps had 17 to 29 of the 32 workers blocked in
`ThreadGroup.synchronizedAddWeak`. MicroRaft's builder creates a default executor, with a thread group,
even if the caller supplies its own. All those groups had one parent, and so one lock. Each worker now
runs in a group of its own.

| 32 workers on 8 vCPUs. The builds also differ by other commits. | Before | After |
|---|---|---|
| 40,000 seeds, one run | 301 s on 5.3 cores | 178 s on 7.8 cores |
| 6,000 seeds, of which compilation is a large part, on a slower machine | 77, 84 s on 6.7 cores | 86, 94, 94 s on 7.6 cores |

On 32 vCPUs, one run of 120,000 seeds at `6dce17a` took 154 s on 28.4 cores.
