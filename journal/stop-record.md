# Restarting while a node is dead

## Problem

With one of three replicas dead, a restarted one lacked a reply, and its shards stalled until the dead node returned. So did five replicas after
the loss of two. The two that run cannot tell whether the dead one and the restarted one committed entries that the restarted one has lost.

## Options

Only the last two were built. The figures of the first two are from an earlier review's simulations.

| Option | Assessment |
|---|---|
| One running peer's reply suffices | Replaced committed entries in 41 of 1,500 seeds |
| The leader removes the dead voter | Lost committed entries in 1 of 20,000 seeds, and never converged in 34 |
| A marker of a clean stop on the disk | A copy of the stopped disk has it too |
| After a crash, trust the disk if the peer still leads the same term | The other two may have elected a leader while it was cut off |
| A single-use record in the peers' memory | Safe on any disk, but only for a clean stop |
| An operator vouches for the disks | Covers crashes. With three or more open venues, the next leader still compares its log with the venues. |

The record was designed for three voters and one holder. It generalizes: **the holders and the replica are exactly a majority, and a start needs all holders.** An ordinary
start of five misses at most one peer, so it reaches one of two holders and spends the record. So does a change of the membership. Giving the record to all peers looks more
available, but two starts can then use different peers (`STOP_ANY_HOLDERS`).
An operator's resume [broke that argument](bugs/resume-leaves-stop-record.md).

## Evidence

| Check | Result |
|---|---|
| Spin, 3 voters, 2 terms, 2 entries, a stop and two restarts on any disk | Holds in 4.7 million states |
| Spin, 5 voters, 1 term, 1 entry | Holds in 18.9 million states |
| Five Spin mutants and eight Java mutants | All caught. Spin does not combine a stop with a membership change; a scripted test and the fault simulation do. |
| `FaultSimulationTest`, with a third of the restarts as clean stops of 0 to 60 ms | 40,000 seeds pass |
| `restart-with-dead-node`: an intact, an old and an empty disk, 20,000 groups/s | Audit passes. Longest gap 5.0 s. |
| Five replicas, two dead, an intact and an old disk, 20,000 groups/s | Audit passes. Longest gap 6.1 s. |
| `restart-with-dead-node` at 1,000 groups/s, load average 70 | Audit passes. Longest gap 15.5 s, in which the JVM took 11 s to listen. |

All three ran on hosts with several cores of steal. The first two did not record how much of each gap was the JVM's start.

**A false alarm.** The first model of five voters elected two leaders. It cleared the restart tokens at the second restart, so a vote passed a fence that the
code would have applied. The model now keeps the first restart's tokens.
