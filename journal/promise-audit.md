# Auditing the promises from outside

The system and its checker were written from one design, so they can share a mistake. `audit/` was written from the
manual, without reading the checker. All runs use JDK 25, 3 nodes, 6 shards and 4 venues: on one 8-core virtual
machine, or with TLS on six 2-core virtual machines whose power loss drops unsynced writes.

| Run | Faults | Groups | Committed | Replies | Flagged groups | Longest lock with a quorum |
|---|---|---|---|---|---|---|
| 1 | `local`, seed 1, 800/s, default JVM options | 233,356 | 107,263 | 1,071,967 | 35 conflict; 2 P3; 487 P5; 330 start timeout | 2,868 ms |
| 2 | Power loss of the hot venue, a leader, then all; 600/s, default JVM options | 239,588 | 171,270 | 1,302,386 | 4 conflict; 5,588 P5 | 457 ms |
| 3 | `local`, seed 1, 500/s, C1 only, corrected monitor | 51,129 | 40,099 | 275,783 | 25 conflict | 276 ms |
| 4 | The same with seed 2 and the conflict fix | 53,221 | 41,145 | 285,517 | None | 582 ms |
| 5 | Power loss of a leader, then all; 300/s, C1 only, with the fix | 27,836 | 24,731 | 155,902 | None | 317 ms |
| 6 | `local`, seed 1, 500/s, C1 only | 88,899 | 65,517 | 464,860 | None | 473 ms |
| 7 | Power loss of a leader, the hot venue, then all; 300/s, C1 only | 18,647 | 14,882 | 101,251 | None | 267 ms |
| 8 | `local`, seed 1, 800/s, default JVM options | 179,899 | 118,650 | 906,553 | 4 P5 | 584 ms |
| 9 | The same with the corrected record of pauses | 202,812 | 125,609 | 1,008,527 | 31 start timeout | 485 ms |
| 10 | As run 6, with that correction | 107,228 | 75,513 | 554,110 | None | 450 ms |
| 11 | As run 7 | 20,624 | 15,721 | 110,752 | None | 334 ms |

Runs 6 to 9 are of commit `c2a5f9e`, and runs 10 and 11 of `1d0db15`. Runs 6 and 10 took 4.1 and 4.9 minutes. No run
with the default JVM options has passed.

Run 5 first failed on three planted P3 violations: the check ended a venue's lock with its first leg, not its last.
With that corrected, runs 3 to 5 were checked again. Runs 3 to 11 each catch all 34 planted violations.

No run broke P1, P2, P4 or a feed rule. `contract` passes its 127 assertions, also at `1d0db15`.
In run 4, 44 locks outlasted 2.05 s, each while its venue was down or had no quorum, and 21,236 executed
legs were restored to replaced ledgers. In run 2, no executed leg lost its reservation.

## A conflict with a group that never began

The leader compared a submission with every attempt in its memory, including those whose BEGIN was not applied. Such
an attempt can be refused, or lost with its leader. The client then had CONFLICT for an unused ID; in one case the
rejected legs committed 400 ms later. Such a request is now refused as `OVERLOADED`, which is true and can be retried.
Holding it until BEGIN is applied would also be correct, but needs a second list of waiters for a rare race.

## A slow node is not a dead node

The first monitor counted a node as certainly down while its health probe took over 400 ms. In run 2 it so reported an
11 s quorum loss before any fault. The P5 and start timeout examples read from run 1 had the same cause. Those two
recordings do not tell a timeout from a refused connection, so they prove nothing about P5 in either direction. Now
only a refused connection or an injected pause is certain.

## SIGSTOP is asynchronous

Run 8 flagged four groups as `P5.reserved_without_quorum`. They were submitted 0.3 to 10.0 ms after the recorded start
of a pause of C0 and C1, and first reached a venue 12 to 20 ms after that start. All four aborted.

The audit took a pause as certain from the return of `kill`, but the threads stop later. C0 answered an HTTP request
sent 0.8 ms into its pause, and a health probe sent 10.2 ms into it, after the last of the four submissions. So C0 was
still running, and was a quorum with C2. No group from the rest of the 4 s pause was flagged. A pause is now certain only
once every thread of the process is in state T. In run 9 that wait took 1.6 to 19.6 ms.

## Open: a restarted node is slow under load

With the default JVM options, a restarted coordinator answered `/health` over 400 ms late for 10 s or more, while the
machine had no idle CPU. On 2 cores, the last node answered promptly 33 s after the power loss. Many groups were
refused as `OVERLOADED` meanwhile. The two P3 cases of run 1 fall in such a period, after every process was killed:
the locks ended 8 s after the last node first answered. That fits the documented limit of 300 ms for a recovery step,
but the steps were not timed.

`local` now runs with the C1 compiler only and at 500/s, and takes 2.3 minutes in place of 7.1. Both changed at once,
and run 1 shared its machine with `contract`, so the share of each is unknown. This avoids the case and does not fix
it. To repeat it, pass `--rate 800` and set `LEGLOCK_COORDINATOR_OPTIONS` and `LEGLOCK_VENUE_OPTIONS` to empty strings.

Runs 8 and 9 did so, each alone on its machine, and had no P3 violation. A restarted coordinator still answered late
for up to 5.2 s. Two runs do not show that the case is fixed, and power loss was not repeated with the default options.

## Late starts through a restarted gateway

In run 9, 31 groups were reserved 2.06 to 2.54 s after they were sent, and committed. The audit allows the 1 s start
timeout and a margin of 1 s. All were sent over HTTP to C0, within 1.2 s of its last refused connection, while at most
1% of the CPU was idle. Each got COMMITTED, which the ledgers confirm.

The timeout starts when the gateway reads a request, so the likely cause is that the requests waited unread. The audit
extends its limit if a health probe fails within 1 s of the request, and C0's probes began to fail just after that. The
time of the read is not recorded, so the run proves neither a violation nor its absence. The margin is unchanged.

A repeat of run 9 flagged 40 groups. The first guess was a stalled event loop, so the gateway now subtracts its loops'
lateness from the timeout (`InputDelay`). That left 15. With both ends instrumented, requests were read up to 2.7 s
after they were written, while the loops were at most half a second late. They waited in the accept queue, from which
Netty takes 16 connections per iteration. The gateway now empties that queue in each iteration, and in four more
restarts every request that had waited 1.5 s got a timeout of 0. Run 9's settings then passed, with 175,817 groups.
