# Restarting every process under load

## Problem

After a power loss of every server under 150,000 groups/s, [310 locks ended late](scaling.md). The leaders timed out
meanwhile, and one answered 40,411 PREPAREs for 2,124 open decisions.

## Causes

1. **A replay cost the leader far more than it returned.** A venue gives its watermark, a sequence number, but the
   archive is in outcome order. The scan started 32,768 groups early, the most that may be open, and decoded each group
   on the lane's thread. For 40 venues that is 1.3 million decodes per shard, in a JVM that has just started.
2. **Retransmissions multiplied it.** A late page made the venue ask again through all three replicas, and each copy
   was scanned. Each copy of a first request also advanced the epoch, which voided the venue's acknowledgements.
3. **Restored locks ran ballots that could not finish.** Each needs the shard, yet they preempted each other while it
   started. Every probe and retransmission then went to three replicas, and each copy became a log command.

## Changes

- The replicated state keeps the largest number of groups that ever lacked an outcome, and the scan starts that far
  back. It decodes a group only above the watermark, and an outcome only if the venue has a leg. A table from sequence
  to position would be exact after an overload too, but one number needs no retention rule.
- Copies of a request share one page and one epoch change.
- A ballot message that would not change the shard's acceptor is answered from the applied state.
- A restored lock runs no ballot before the first replay page, and then starts with an inquiry.

`restart-all` at 35,000 groups/s with 10 venues and 3 shards, on one 8-core virtual machine. One run each, with all
changes together; each row counts the work that one of them removes.

| | Before | After |
|---|---|---|
| Locks restored | 3,556 | 4,044 |
| Groups scanned for replays | 983,000 or more, by arithmetic | 86,235 |
| PREPAREs logged by the shards | 38,810 | 1,680 |
| Ballots retransmitted; probes | 37,449; 30,419 | 533; 0 |
| Messages relayed by followers | 64,886 | 5,375 |
| Leader timeouts | 4 | 0 |
| From the kill until every shard commits | 23.9 s | 15.8 s |

## What was not reproduced

The old code showed the storm, but no P3 violation: neither in the run above, nor in one power loss of eight machines
under 150,000 groups/s. In both, a process counts as down until `/ready` answers, and a venue is ready only after its
replay, so a slow replay moves the deadline with it. The original record counted three processes as back once they
listened. So the causes above explain its counters, but the link to its late locks is inferred.

With ten venues on a 7-core machine, the last one is ready 26 to 28 s after the start command, before and after. The
JVMs' start saturates those machines for that long.

## The acceptance run, repeated

Nine machines with 64 cores were offered 150,000 groups/s. Each row is one run of a later build, on hosts whose other
tenants took up to a core per machine, so the rows do not isolate their differences. The hot venue's busiest thread
used 0.85 cores in the fourth run and 0.3 in the fifth.

| Build | Shards | Writes/s: leader, cold venue | Committed/s | Audit, after all faults |
|---|---|---|---|---|
| Before these changes | 3 | 12,000, 1,000 | 75,800, no fault | Only the full power loss: no violation |
| With them, and paced admission | 3 | 12,000, 1,000 | About 88,000 | Not audited |
| The same, with longer write rounds | 3 | 6,000, 600 | 85,900 | 46.5 million groups, no violation |
| The start limit needs a saturated loop | 3 | 11,000, 1,000 | About 100,000, no fault | Not audited |
| `0f5247a` | 6 | 5,500, 1,500 | 118,600 | 54.0 million groups, no violation |

## Where the time goes

One 8-vCPU machine, 8 venues, 3 shards, 60,000 groups/s. All processes were ready 10.3 s after the kill, and commits
were back at the offered rate about 10 s later. No core was idle from the start command until shortly before they were
ready. Start-up of the quiet venues took five cores for five seconds, two thirds of it in their compilers.

Our own recovery is small. Reading the ledger is under 5% of a venue's start, without its compilers. A coordinator
applies six 21 MB logs in 1.4 CPU seconds. Reading the config costs a venue more than its warm-up does.

| Change | Before | After | Decision |
|---|---|---|---|
| A client backs off 16 times longer while a shard has no leader, so a request is sent 2 or 3 times in its start timeout and not 5 to 8. Three pairs of the run above. | Longest outage 10.7, 12.0, 10.5 s. Generator lag at p99 2.9, 1.7, 1.6 s. | 10.1, 10.1, 9.2 s. Lag 1.3 s in each. | Adopted |
| [Less inlining in coordinators](node-return.md) | 25 CPU seconds of compilation per node | 8.5 | Adopted. Not timed in a full restart. |
| Opening an archive decodes only the IDs of its unindexed groups. One idle node, four pairs. | Lanes used 1.4 to 1.8 CPU seconds | 1.4 to 1.6 | No measurable gain. Kept, since it is less code. |
| A class-data archive. One idle process, three pairs. | Venue 3.0, 3.3, 2.3 CPU seconds. Coordinator 5.1, 4.1, 4.5. | 2.0, 2.1, 1.8 and 4.2, 3.3, 3.4 | Rejected. That is about 1.2 s for 43 processes on 32 cores, and each JDK and build would need its own 36 MB file. |
| Default compile thresholds in a quiet venue. The same runs. | 3.0, 3.3, 2.3 CPU seconds | 2.0, 2.4, 2.0 | Rejected: it only moves that compilation to after the start |

The restart of 43 processes at 150,000 groups/s was not repeated after these changes.

## With TLS

The target is 5 s from the kill until every shard commits. A profile of 40 starting venues showed 7 CPU seconds each,
60% of it in the compilers. A third of the main thread's time went to TLS keys: Netty loaded Bouncy Castle, verified its
signed JAR, and derived a PKCS12 key for each of three contexts.

CPU seconds until one venue listens, on a loaded machine. One or two starts each; each row adds to the one above.

| Change | CPU seconds | Decision |
|---|---|---|
| Before | 7.3, 7.2 | |
| No Bouncy Castle | 6.3 | Adopted: `TlsIdentity` parses the key with the JDK |
| Default compile thresholds | 4.7, 5.0 | Adopted. At peak, quiet venues use 6.7 to 7.0 cores against 6.6 to 7.0. |
| A class-data archive | 4.0, 3.8 | Still rejected: about one second of the outage, for a 40 MB file per build |
| No PKCS12 key derivation | 3.4, 3.2 | Adopted |

A coordinator also spent 2.9 s pre-touching its heap on one thread. It now uses up to four, which may bring back
[a short dip](node-return.md) where a whole cluster shares 8 cores.

All 43 processes were killed at 150,000 groups/s on 32 vCPUs, and started a second later. One run each; times are from the kill.

| Build | All listen | Every shard commits | Over 80% of the load commits | Audit |
|---|---|---|---|---|
| `c7b7ceb` | 14.1 s | 19.2 s | 23 s | Failed: 4,254 late locks and 287 refused resubmissions |
| With the adopted changes | 9.5 s | 13.4 s | 22 s | Passed |
| `c03a1aa`: also a checkpoint every 16 MiB, not 64, and [default inlining](leader-cpu.md) | 9.6 s | 13.4 s | 22 s | Passed |

The target is missed. The shorter checkpoint interval showed no gain, and was reverted. The quiet venues' compilers still
use over 200 CPU seconds in a restart, and their main threads about 70. The 4 s after the last process listens were not
broken down. They include over 1,100 TLS handshakes in code that is not yet compiled, 780 of them for standby connections.
A lower priority for the compilers was not tried here.
