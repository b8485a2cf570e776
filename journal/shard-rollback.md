# A shard whose replicas were all rolled back

## Problem

Stop a cluster, copy the coordinators' data, trade, and restore all three copies. On a92b405 the status
said healthy, sequence numbers were reused and IDs traded twice. The restart probe cannot help, because it
compares replicas with each other. Only the venues hold evidence, and any of them may be down.

## Options for the evidence

| Option | Result |
|---|---|
| Compare the venue's highest sequence number with the shard's current one | Misses a venue that is down until new groups have overtaken it. It stays, as a second check on every heartbeat. |
| Compare terms | A restored shard reuses terms, and a restarted venue has forgotten them. |
| A random ID for each leadership, stored at the venues and listed at the shard | Detects any divergence. It needs a ledger entry, a list that grows with each election, and a check before the first message of every failover. Not built. |
| The venue names its last group, and the shard looks the ID up | A resubmitted file gives the same IDs the same sequence numbers. Venues without a leg know nothing. Not built. |
| **Log a fixed bound for each venue at a cold start** | Chosen. An unverified venue gets no group and no watermark, so anything beyond its bound comes from a lost history. The ledger already has both numbers. |

A rollback of every replica restarts every process. So a process that has seen a live leader apply its first
command knows that none has happened since, and its leadership sets no bound. An ordinary failover costs one
small log entry, in parallel with the logons. A restarted follower that wins an election before it has seen
a leader counts as a cold start, which is only conservative.

## Options while venues are missing

| Option | Result |
|---|---|
| Serve nothing until every venue is verified | The only one with no gap. But after a power loss, one dead venue of 40, run by another company, would stop all trading. |
| Wait for a majority | Still has the gap, since the lost groups can be on a minority. With two venues it is the first option. |
| **Each answer waits for the venues that could contradict it** | Chosen. A group that traded is known at all its venues, so a resubmission needs only those. NOT_FOUND needs all. |

The feed's end could be contradicted by any venue, but waits for only one. Otherwise a dead venue would hide
new outcomes while trading continues. docs/protocol.md lists the gap that remains.

## What the first design missed

- A running venue dropped logons of a lower term without an answer, so an emptied shard would never have
  met the evidence. It now answers. If only terms were lost, the leader resigns until its term is high enough.
- A deposed leader is behind its venues too. So the stop is a log command, which that leader cannot commit.
- A copy of a running node has undecided groups that later executed. A new leader aborted those at once,
  before any logon reply. It now waits for one of the group's venues, and the bound includes the watermark.
- A watermark sent before the verification is applied would make the next leader stop a sound shard.
- A refusal would tell a FIX initiator that a filled list was rejected. `SHARD_STOPPED` has the status UNKNOWN.

## Reused sequence numbers

While every venue that knew was cut off, new groups took the lost numbers. A cut-off venue could then ask a peer about
its lock and get another group's COMMIT. These were compared on paper.

| Option | Result |
|---|---|
| Put a hash of the ID in peer messages | A finished group is two bits, so the peer has nothing to compare. |
| Tell venues to ignore unverified peers | It must survive a venue's restart, so it needs a ledger entry, and a rule for lifting it. |
| Derive the next number from the clock | Atomicity would depend on a clock. |
| **Skip a random 2^40 to 2^46 numbers** | Chosen. No venue changes. It happens only if a group begins while a venue is unverified, and then costs about 3 bytes in each message. Two restores of one copy collide with a probability of their groups over 2^46. |

A group that was open in the copy is another matter. With one of its venues silent, "the disks are current and that
venue is dead" and "all disks are old and that venue has executed" look the same. P3 demands an abort in the first, within
the tolerance, so the shard waits one recovery step and no longer.

With every seed ending in damage to all logs, and no wait for a watermark, 58 of 4,000 failed. In 56, a lost OUTCOME was
logged again with other bytes or at another position. In one, an archive kept the first order, so a new outcome took a used
position and read NOT_FOUND. A commit now has the time of its decision, and an archive that is ahead of the log stops the
shard. Then 5 of 4,000 failed: four with other bytes or positions, and one that neither elected a leader nor stopped.

Three more seeds failed beyond the tolerance:

| Symptom | Cause | Resolution |
|---|---|---|
| No leader and no stop | The replicas took their floor from a truncated log. Later replies showed a majority of lost logs, but only a probing replica reported that. | Every leaderless replica that has not caught up reports it. |
| An exception for two leaders of term 1 | An append from before the disks were emptied arrived 820 ms late. | That replica stops with `DATA_LOST`, and the node's other shards continue. |
| NOT_FOUND after ABORTED, in 1 of 6,000 | All logs were truncated 5 ms after a logged refusal. No log, archive or ledger had any trace of it. | No system can detect that. The invariants excuse exactly this loss. |

At first the simulation avoided that seed, 3219, by rolling back only once a ledger had each shard's last group. That
also removed every rollback with a trailing refusal or an unsent RESERVE, detectable or not. The script is restored.
The history now forgets a last abort only if its ID is in no coordinator's log or group file, and no venue has received
its sequence number, a later one or a higher watermark. Seeds change meaning with the code: 3219 fails on e9ebb7c, and
passes there with this invariant and one excused abort. On later code it reaches no data loss.

## Damage that reaches the end of every log

With no wait for a watermark, a run of 12,000 seeds that damage all logs had 13 failures, with three causes. None hung.

| Seeds | Cause | Result |
|---|---|---|
| 3 | A delayed message of the dead leader ended a follower's cold start. As the next leader it set no bound, and answered NOT_FOUND for an executed group. | Fixed. A leader counts only if its term began after the restart probe, or it answered that probe as the leader. A higher term alone was rejected, since any follower's restart could then make the next failover a cold start. |
| 1 | Truncated logs brought back an older membership, which elected a leader without a committed entry. Its append ended a follower's whole node. | Fixed. That replica stops with `DATA_LOST`. |
| 9 | Every log lost its last entries, and a majority lost them without a trace. | Open. |

Truncation, zeros over the last frames and deletion of the last segment all read as a torn write. In the nine, the
crash also dropped the unsynced tail of the leader's archive, and no watermark had yet told a venue of the lost outcomes.
So the shard logged them again in another order or with another abort reason, or forgot an abort that no venue knew of.
The violation says that two replicas differ, which suggested a divergence. But it compares the new history with the lost
one. In one seed a follower then found the divergence in its archive and stopped, while the others served. Run past the
violation, none of the nine broke atomicity. These options were compared on paper.

| Option | Result |
|---|---|
| Stop if a majority of the logs lack the closing empty frame | Stops after an ordinary power loss. |
| Call a segment corrupt if it ends inside a frame and off a block boundary | Misses zeros and deletion. A recycled segment can have such a size, so a torn write could stop a sound shard. |
| Store each log's synced length in a second file, periodically | Narrows the gap and cannot close it, because the lost entries are milliseconds old. |
| Sync that length, the archive or a watermark before each reply | Closes the gap, and adds a sync to every outcome. |

## Evidence

`RollbackEndToEndTest` runs the restored and the emptied case on real processes. `RollbackTest` scripts the
races. The Spin models do not cover this rule, which only delays or withholds messages.
