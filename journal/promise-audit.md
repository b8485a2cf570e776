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

Runs 6 to 9 are of commit `c2a5f9e`, and runs 10 and 11 of `1d0db15`. Runs 6 and 10 took 4.1 and 4.9 minutes. None of
these runs passed with the default JVM options.

Run 5 first failed on three planted P3 violations: the check ended a venue's lock with its first leg, not its last.
With that corrected, runs 3 to 5 were checked again. Runs 3 to 11 each catch all 34 planted violations.

None of these runs broke P1, P2, P4 or a feed rule. `contract` passes its 127 assertions, also at `1d0db15`.
In run 4, 44 locks outlasted 2.05 s, each while its venue was down or had no quorum, and 21,236 executed
legs were restored to replaced ledgers. In run 2, no executed leg lost its reservation.

## Runs with the default JVM options at 800/s

These have a gateway process, the second threads of the lanes and the hot venue (seen in `/proc`), and the corrected
rules described below. `local` has 21 faults and seed 1. Power loss hits C0 with the gateway, the hot venue, C1 with
C2, and then all; the coordinators and the hot venue have 4 cores each.

| Run | Faults | Commit | Groups | Committed | Replies | Flagged groups | Longest lock with a quorum |
|---|---|---|---|---|---|---|---|
| 12 | `local` | `0969e97` | 307,586 | 216,860 | 1,577,645 | 63 start timeout; 2,298 P5 reservations and 1,108 P5 outcomes | 332 ms |
| 13 | Power loss | `0969e97` | 111,744 | 84,279 | 585,579 | None | 932 ms |
| 14 | `local`, probing the binary port | `0f5247a` | 316,781 | 218,556 | 1,613,171 | 3 start timeout | 618 ms |
| 15 | `local` | `c5e09dd` with the fix of `de6f165` | 296,681 | 214,690 | 1,555,869 | None | 408 ms |
| 16 | `local --part 1/3` | `643f5e7` | 70,074 | 58,564 | 388,111 | None | 353 ms |
| 17 | `local --part 2/3` | `643f5e7` | 97,751 | 68,187 | 515,983 | None | 583 ms |
| 18 | `local --part 3/3` | `643f5e7` | 90,517 | 63,211 | 463,064 | None | 327 ms |
| 19 | Power loss | `643f5e7` | 111,755 | 89,247 | 591,502 | None | 324 ms |
| 20 | `local --part 1/3` | `6dce17a` | 71,693 | 59,295 | 392,547 | None | 288 ms |
| 21 | `local --part 2/3` | `6dce17a` | 85,384 | 62,624 | 454,286 | None | 338 ms |
| 22 | `local --part 3/3` | `6dce17a` | 90,791 | 65,968 | 467,247 | None | 268 ms |
| 23 | Power loss | `6dce17a` | 111,952 | 84,331 | 587,808 | None | 428 ms |
| 24 | `local --part 1/3` | `4d2f1cd` | 60,445 | 51,108 | 334,338 | None | 308 ms |
| 25 | `local --part 2/3` | `4d2f1cd` | 71,978 | 52,505 | 382,822 | None | 330 ms |
| 26 | `local --part 3/3` | `4d2f1cd` | 83,240 | 63,525 | 439,028 | None | 259 ms |
| 27 | Power loss | `4d2f1cd` | 111,651 | 89,974 | 596,649 | None | 278 ms |
| 28 | `local --part 1/3` | `43629de` | 54,606 | 46,867 | 304,089 | None | 278 ms |
| 29 | `local --part 2/3` | `43629de` | 65,944 | 48,863 | 352,121 | None | 312 ms |
| 30 | `local --part 3/3` | `43629de` | 77,979 | 59,406 | 410,971 | None | 284 ms |
| 31 | Power loss | `43629de` | 111,934 | 86,721 | 570,125 | None | 296 ms |

Each caught all 40 planted violations. Run 13 still reported a failure, because that commit had no counter to show
queued starts. One run between 14 and 15 was stopped at its first fault, unchecked, because its build lacked the fix.
Run 15 passed, in 9.7 minutes, with at least 3,488 queued starts, 39,710 repeated RESERVEs and 138 ballots. Its 219
locks that outlasted 2.05 s each had their venue down or no quorum. `contract` passed its 191 assertions on all three
builds.

Runs 16 to 19 and `contract` (191 assertions) are the only runs of `643f5e7`, and all passed. Each part of `local` had
its own 8-core machine and a new cluster. Together the parts counted at least 3,353 queued starts, 34,546 repeated
RESERVEs and 138 ballots, and restored 42,695 executed legs to replaced ledgers. Run 19 counted only 11 ballots, so it
says little about ballots after a power loss. Locks outlasted 2.05 s 126 times in `local` and 65 times in run 19, each
with its venue down or no quorum.

Runs 20 to 23 and `contract` (191 assertions) are the only runs of `6dce17a`, and all passed, with an unchanged audit.
`local` counted at least 2,503 queued starts, 54,032 repeated RESERVEs and 136 ballots, and restored 41,639 legs.
Run 23 counted only 8 ballots. Locks outlasted 2.05 s 102 times in `local` and 52 times in run 23, each with its venue
down or no quorum. The manual's new promises since `643f5e7` joined the audit's list as unchecked.
[Chaos](chaos.md#disk-stalls-at-6dce17a) tests one of them: that a disk stall causes no election.

Runs 24 to 27 and `contract` (191 assertions) each ran once at `4d2f1cd`, and passed with unchanged rules. `local`
counted at least 1,871 queued starts, 46,992 repeated RESERVEs and 56 ballots, and restored 38,990 legs. Run 27 had
4 cores on every host, and counted only 5 ballots. Locks outlasted 2.05 s 132 times in `local` and 47 times in run 27,
each with its venue down or no quorum.

Runs 28 to 31 and `contract` (191 assertions) each ran once at `43629de`, and passed with unchanged rules. `local`
counted at least 1,696 queued starts, 43,992 repeated RESERVEs and 69 ballots, and restored 32,175 legs. Run 31 had
4 cores on every host, and counted only 12 ballots. Locks outlasted 2.05 s 106 times in `local` and 131 times in run 31,
each with its venue down or no quorum.

## Index runs and merges at `4d2f1cd`

`audit/archive.py` ran twice, with JDK 25, TLS, 2 shards and the default options. Each node had a 4-core machine, and
the 4 venues shared another. Unlike the rest of the audit, it was written after reading the code under test.

| Run | Groups | Committed | Merges per shard | Power losses (in a merge) | Resubmissions under load, and after | Violations |
|---|---|---|---|---|---|---|
| A | 8,000,000 | 7,896,744 | 4 | 8 (5) | 1,400,000; 32,000,000 | None |
| B | 3,000,000 | 2,958,526 | 2 | 2 (2) | 400,000; 9,000,000 | None |

- In A, all nodes lost power in three merges and C1 in one. C0 and C2 each lost it once between merges. C2 returned
  with an empty disk, and lost power again in a merge of its catch-up. After the load, C0 lost power, had one run
  deleted and a summary bit of another inverted, and rebuilt both indexes.
- A merge takes under a second at this size, so the node got SIGSTOP in it before the power loss. In A that came before
  the merge's first sync, and no `.tmp` file survived, so A did not test a restart with one. B was added for that: it
  pauses after 2 MiB, and all three nodes restarted with a `.tmp` file both times.
- Each node then answered every ID, as the leader of both shards and the only node that the client could reach. In A,
  C0 did so again after its rebuild. `max_index_runs` ended at 3 in A, and its highest sample was 6.
- To test the check, A's nodes then ran a build whose lookup misses one ID in 10,007. After 1,000,000 resubmissions it
  failed, with 104 changed outcomes and 208 legs that were reserved and executed twice.

No index run had over 1.5 million entries, so a long merge that overlaps later ones was not tested.

## Freeing merged runs at `43629de`

This build unlinks a merge's inputs and then truncates them in steps. The new `pause-after-merge` stops a node while it
holds them open. Two runs, on machines as above; C has one shard, so that 8 million groups cause a merge of 98 MB.

| Run | Shards | Groups | Committed | Power losses (with deleted runs open) | Resubmissions under load, and after | Violations |
|---|---|---|---|---|---|---|
| C | 1 | 8,000,000 | 7,890,269 | 9 (6) | 1,400,000; 24,000,000 | None |
| D | 2 | 3,000,000 | 2,965,142 | 2 (2) | 400,000; 9,000,000 | None |

- In C, all nodes lost power five times: after a truncation; in a merge; before the first truncation; in the large merge,
  while freeing the inputs of the previous one; and after 3, 6 and 9 of the large merge's 12 steps. After that last one,
  the file system's used bytes matched its files within 4 KiB, so no block leaked.
- The loss before the first truncation undid the unlinks. Each node restarted with four whole inputs beside their
  output, and deleted them. No truncated run ever regained its name.
- C1 lost power alone while freeing. C2 lost power, returned with an empty disk, and lost it again while freeing in its
  catch-up. C0 lost power, and was given a run that lacked its last 8 MiB and a truncated input beside it. It rejected
  both and rebuilt that part of its index.
- In D the venues lost power with the nodes. The second pause missed C2, which had finished freeing.
- Each node then answered every ID, as the leader and the only node that the client could reach. None still held a
  deleted run.

Not tested: a run of over 5.3 million entries, a hard-linked run, a nearly full disk, a file system other than ext4, and
whether the steps shorten other syncs. Reading the change found no defect.

## Test changes from `643f5e7` to `6dce17a`

No scenario, audit rule, checker rule, simulated fault or mutant changed, and no fault test was weakened.

- `RestartTest` of the participant gained a logon before a replay. Its earlier version also passes at `6dce17a`.
- `HedgeTimersTest`, which injects no fault, became weaker: it no longer counts its first 100,000 groups. With them,
  one case repeats 34.2% of the RESERVEs and fails. So "at most one in three" holds only once the delay has adapted.
- The expected values of `ClientActorTest`, `CommitProtocolTest`, `ContendedVenueTest`, `ReserveQueueTest` and
  `SyncPacerTest` follow documented changes. `InputBacklogTest` replaces the backlog case of `VotingTest`.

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

## A restarted node is slow under load

With the default JVM options, a restarted coordinator answered `/health` over 400 ms late for 10 s or more, while the
machine had no idle CPU. On 2 cores, the last node answered promptly 33 s after the power loss. Many groups were
refused as `OVERLOADED` meanwhile. The two P3 cases of run 1 fall in such a period, after every process was killed:
the locks ended 8 s after the last node first answered. That fits the documented limit of 300 ms for a recovery step,
but the steps were not timed.

`local` was then changed to the C1 compiler and 500/s, and took 2.3 minutes in place of 7.1. Both changed at once,
and run 1 shared its machine with `contract`, so the share of each is unknown. That avoided the case and did not fix
it, so from run 12 on both changes are reverted.

Runs 8 and 9, each alone on its machine, had no P3 violation, nor has any later run. Restarts are still slow: a
coordinator answered late for up to 5.2 s in those two, and 4.8 s in run 12. The P3 rule counts it as down meanwhile.

## Late starts through a restarted gateway

In run 9, 31 groups were reserved 2.06 to 2.54 s after they were sent, and committed. The audit allows the 1 s start
timeout and a margin of 1 s. All were sent over HTTP to C0, within 1.2 s of its last refused connection, while at most
1% of the CPU was idle. Each got COMMITTED, which the ledgers confirm.

The timeout starts when the gateway reads a request, so the likely cause is that the requests waited unread. The audit
extends its limit if a health probe fails within 1 s of the request, and C0's probes began to fail just after that. The
time of the read is not recorded, so the run proves neither a violation nor its absence.

A repeat of run 9 flagged 40 groups. The first guess was a stalled event loop, so the gateway now subtracts its loops'
lateness from the timeout (`InputDelay`). That left 15. With both ends instrumented, requests were read up to 2.7 s
after they were written, while the loops were at most half a second late. They waited in the accept queue, from which
Netty takes 16 connections per iteration. The gateway now empties that queue in each iteration, and in four more
restarts every request that had waited 1.5 s got a timeout of 0. Run 9's settings then passed, with 175,817 groups.

## The start timeout rule was wrong in both directions

It counted from before the recorder opened its connection. Applied to run 12, it flags 1,382 groups, all over HTTP.
Their requests were written 1.7 to 7.0 s after that time, and each was reserved within 0.63 s of the write. No server
can time a request that has not been written. The rule now counts from the write, or from the Java call.

It also excused any delay at a gateway that was paused or slow, although the HTTP gateway promises to subtract its
stalls, and it let a refused submission explain a start. Now an outage excuses only FIX, and only until the list is 5 s
old, and a refusal explains nothing. The margin for Java fell from 1 s to 150 ms, and a tenth of the Java and HTTP
submissions have a 100 ms timeout, so that a wait in the start queue can exceed it.

The new rule found a product defect, of which the old one flags no group. In run 12, C0 was paused for 4 s, and then
started 63 groups 1.2 to 3.5 s after their requests were written. Run 14 had 3 more at the paused gateway process.
`InputDelay` forgot a stall after three timer runs of 5 ms, before the new connections were read.
It now keeps a stall until every loop has caught up. Run 15 had no late start, but that is one run of a race.

## Two more defects of the audit

- Each of the two recorder processes ended its feed 3 s after its own last request, while the other could still
  resubmit and start a group. That group then counted as `feed.missing`. Both now wait at a barrier first. The rule is
  unchanged.
- P5 assumed that a starting node serves its shards at most 1 s before its HTTP port listens. In run 12 it did so 3 s
  before, and the gateway process reached it. The eight examples of that run's P5 flags all fall in this window. A
  restart is now certain only while the binary port refuses connections, and the 1 s margin is gone.

## Seeded defects

Planted violations test only the checks. To test the recorder too, `local --part 1/7` ran against a build of `4e6ba98`
with three defects (43,643 groups).

| Defect | Flagged groups |
|---|---|
| The feed withholds each shard's last outcome | 6 `feed.missing`, with 6 shards |
| A queued group gets 10 s more to start | 11 start timeouts through Java; runs 12 to 15 have none |
| The HTTP gateway subtracts no stall | 96 start timeouts over HTTP. That commit's own defect can explain some. |

## Net limits, restrictions, retention and restore

Until `6e3fd2f`, the audit tested limits, the kill switch and revocation only on an idle cluster, and `local` had no
TLS. It now changes them throughout the faults, with trade dates and net limits, and follows the FIX drop copy. `restore`
replaces the disks of all nodes under load. The runs below shared one 32-core virtual machine with other work, at load
averages of 30 to 130. None had separate machines or a power loss, and no timing in them is a measurement.

| Run | Commit | Groups | Result |
|---|---|---|---|
| `contract`, before the extension | `bab5d56` | | Passed 191 assertions |
| `local` 1/4, `restore`, `contract` | A precursor of `441996e` | | All three crashed in the audit: TradeDate(75) was out of order in its FIX group, and `contract` used an absent date as text |
| `contract` | The same | | Passed 217 assertions |
| `local` 1/4, 400/s | The same | 61,424 | **1 `halt.group_started`**, from a wrong rule (below) |
| `restore`, empty disks, 300/s | The same | 31,437 | Passed |
| `local` 1/2 and 2/2, 400/s | `8c97f30` | 213,540 | Both passed |
| `local` 1/11, seed 3, with the drop copy | `8c97f30` | 13,355 | **7,700 with other fills.** The audit counted an ExecID's leg from 0, and the gateway counts from 1. The manual now says so. |
| `restore`, old disks, 300/s | `6e3fd2f` | 50,998 | Passed, but the one recorder stalled for up to 11 s. Its default rate is now 150/s. |

### A refused retry is an abort

The flagged group was submitted through Java under the kill switch, as its leader was killed. It came back ABORTED with
`START_TIMEOUT`, and no venue heard of it. After an unanswered attempt a refusal cannot settle an ID, so the leader logs
it as an outcome. The new rule had counted every outcome as a start. For halts and limits it now exempts `START_TIMEOUT`
and `NOT_ADMITTED`. Any ledger line of such a group is still a violation, and a closed date has no exemption.

### Seeded defects in `6e3fd2f`

| Defect | Flagged groups |
|---|---|
| The net limit is off by 0.01, either way | 7 `net.limit_exceeded`, 25 `net.spurious_abort` |
| The quantity limit skips legs after the third | 12 `limit.group_started` |
| A process caches each token for ever | 93 `revocation.request_answered`, 68 `revocation.group_started` |
| A shard accepts the previous `haltId` | None: the gateway's client compares the ID too |
| The same, with that comparison removed | 262 `halt.group_started` |
| `rebuild` omits one group of each shard | `restore` fails at `reconcile`, which names all 6 |

No defect was seeded in retention or the drop copy. Their rules have only planted violations.

### Chaos with seed 2 and no spare CPU

[Two runs](markets.md) had failed with `LATE_LOCK` and `RESUBMISSION_REFUSED`. Their data was gone, so the first two runs
here rebuild that scenario from its description: 500/s for 75 s, with two more empty disks and a restart of every node.

| Run | Commit | CPU | First restart of V05 | Result | The same records with `--max-restart-ms 20000` |
|---|---|---|---|---|---|
| That scenario | `bab5d56` | 32 shared cores, load 35 | 4.1 s | Passed | |
| That scenario | `bab5d56` | 6 of those cores | 14.1 s | **1 `LATE_LOCK`** | Passed |
| `chaos`, 1,000/s, 300 s | `6e3fd2f` | 8 of them, load up to 125 | 14.9 s | **6 `LATE_LOCK`, 95 `RESUBMISSION_REFUSED`** | Passed |

So each violation lies in a restart that outlasted the 10 s that the checker excuses. In the last run, V05 took about
14 s to listen at all. The cause is a lack of CPU, which P3 excludes. The runs count as failures, and the 10 s are unchanged.

### Runs of `81434f7`

`chaos` with seed 1 (80 s), `restart-all`, `old-disk`, `old-disk-lagging-replica` and `empty-disk` passed, each at 1,000/s
with 8 venues. Neither half of `local --seed 2` gave a verdict. One was stopped to free the machine. The other **failed**
because Java calls took over 60 s. Its starved recorder took up to 7 s for an iteration of its event loop, each of which
read at most 64 KiB from the Java driver, and the replies waited behind a feed page of 6,144 outcomes. The pipe now holds
1 MiB, and the driver no longer prints on the client's thread. The 60 s limit is unchanged.

### Runs of `a3a34d3`

Each ran once, with TLS, two at a time under `nice -n 5`. After the first minute they shared 12 cores with each other and
with other work. The scenarios had 8 venues and 1,000 groups/s.

| Run | Groups | Load average at its end | Result |
|---|---|---|---|
| `local`, 21 faults, 400/s | 204,607 | | Passed, and caught all 57 planted violations |
| `restore`, empty disks | 8,996 | | Passed, and caught all 5 |
| `contract` | | 11 | Passed 217 assertions |
| `chaos`, seed 1, 120 s | 125,299 | 64 | **55 `LATE_LOCK`**, with restarts of up to 21 s |
| `chaos`, seed 2, 120 s | 124,705 | 83 | **3 `LATE_LOCK`, 110 `RESUBMISSION_REFUSED`**, with restarts of up to 24 s |
| `crashes` | 74,801 | 78 | **2 `RESUBMISSION_REFUSED`**, with restarts of up to 17 s |
| `old-disk`, `old-disk-lagging-replica`, `empty-disk`, `restart-all` | 47,557 each | 20 to 38 | All passed |

`local` recorded 1,222,618 replies, 70 halts, 13 limits, 9 revocations and 11 dropped trade dates. Its longest lock with a
quorum lasted 384 ms. The records of the three failures pass with `--max-restart-ms 20000`, like the starved runs above.
To test that explanation, each of the three ran once more, on `af4df50e`, together on an otherwise idle machine, with the same
seeds, rate and limits. All three passed. Nothing was fixed in between, so a restart that lacks CPU still fails them.
`local` did not run at its default of 800/s with TLS.

## Release 0.3.0 on separate machines

A review of the audit found these gaps, which are now closed.

| Gap | Change |
|---|---|
| A cluster that answered every last read with UNKNOWN passed | `recovery.read_unanswered` |
| A recording with no quorum loss passed, with P5 untested | It fails, and each part of `local` gets a quorum loss |
| "Healthy after each fault" accepted exit code 1 without reading the states | It reads them |
| An ID with two sequence numbers, or two decision times, passed | `P2.begun_twice`, `P2.decided_ms_changed` |
| The feed was followed only with the admin token | A token without the background accounts follows it |
| `restore` checked no token, limit, cursor or kill switch | Four more `restore.*` rules |
| No short sales, order terms, rate limit, one-way partitions, or load above 900 groups/s | `terms`, six faults, `--background-rate` |

Each round ran `record`, the three parts of `local` on 8 cores each, and the other commands on 6 cores, with seed 1.
`record` had five 4-core server machines with TLS, 500 groups/s of its own and 4,000 in the background, for 220 s. A leader, the hot venue, two
coordinators and then all servers lost power. In between were two pauses and three one-way partitions. Builds are
`8b1a0bfc` in rounds 1 and 2, and later ones have the fixes that had landed by then.

| Round | `record`: own + background groups | `local` 1/3, 2/3, 3/3 | Others |
|---|---|---|---|
| 1 | Passed: 123,261 + 667,437 | **2, 1 and 3 `recovery.read_unanswered`**; 3/3 also had no ballot | `contract` and both `restore` runs passed. `terms` did not exist yet. |
| 2 | Passed: 121,720 + 656,684 | **3 and 3 `recovery.read_unanswered`; 3/3 could not lift a halt** | `contract` and `terms` passed. **Both `restore` runs crashed** on a missing import of the audit. |
| Diagnosis | | Parts 2/3, 2/6 and 4/9 passed | **`restore.old_cursor_accepted`**: the audit's cursor was that of an empty feed, which stays valid. It now uses the last one before the loss. |
| 3 | **2 `reply.undocumented`**: 120,505 + 636,892 | **1 `reply.undocumented`**; passed; **3/3 saw a `WAITING` shard** | All passed |
| 4 | **No verdict: it could not lift a halt**, and wrote neither its restrictions nor the background feed | All passed: 381,512 groups | All passed |

On the development machine, `contract` passed twice. `terms` failed twice: on its own `cluster up` options, and because
`submit` rejects the CSV cells `540,0` as a possible decimal comma. It now separates cells with semicolons.

The power loss keeps O_DIRECT writes, so it cannot detect a missing flush of a log. In round 2, `/proc/PID/fdinfo` showed
O_DSYNC on all 13 logs and ledgers that were open for writing. No build without syncs was run to test the power loss itself.

### Closed connections on a healthy cluster

Each unanswered read was an HTTP disconnect. The first guess, a race with the 60 s idle timeout, was wrong: round 2 reused no
connection after 50 s and failed in the same way. The gateway kept each answered request in its token's memory quota, and
closed a connection after about 38,000. Another review found and fixed that, and no later run had such a read.

### A halt ID that lifted nothing

As the coordinators restarted, `PUT /v1/kill-switch` returned `haltId` 6, and `DELETE` then failed for 120 s because the ID
was 7. The history had one change. Each attempt of the gateway's client assigns a new ID, and the client accepted a late
reply to an attempt that it had already repeated. `KillSwitchRequestTest` reproduces that. The client now waits for its last
attempt. An earlier attempt that a leader receives after the last one still raises the ID, or halts again. Trading then stays
halted, and `GET` shows the ID. Excluding that needs a replicated call ID.

**That fix is incomplete.** Round 4 had it, and after the power loss of all servers a `PUT` returned 44 while the ID became 45.
A late attempt fits, but the attempts were not recorded. The check of that incomplete recording flagged every background
group and restricted reply, for lack of the two files, and 10 groups that the stopped drop copy had missed. The audit
now reports `halt.id_changed`, lifts the halt with the current ID and continues. A [replicated call ID](halt-deduplication.md)
has since replaced that fix and its test.

### Two rules that were too strict

- The three undocumented replies were `REJECTED: FORBIDDEN`, for FIX resends that were open while `token revoke` ran. None
  of those groups started. That reply is now allowed only from the start of a revocation of its token.
- `cluster status --wait` waits, and then fetches the status again. In round 3 that second status had no leader for shard 2,
  about 15 s after its preferred node had restarted, which fits a handover. The audit now repeats the command for up to 30 s.

### Unexplained: new TLS connections after a quorum loss

During a quorum loss the recorder opens up to 3,200 HTTP connections at once. In part 2/3 of round 3, with everything on one
8-core machine, few HTTP requests were written for the next two minutes, and 89,500 of 121,854 groups never started. Java, FIX and the
health probes kept working. The record does not show whether the recorder or the servers were slow to finish handshakes.

On an idle, newly started node, two bursts of 800 connections from one asyncio process were all answered, in 1.6 and 2.1 s. Each
connection cost the client 2.0 to 2.6 ms of CPU, which saturated it, and the node 3.0 to 3.3 ms. So 3,200 cost each side 6 to 11
core-seconds, against a request timeout of 15 s, and each timeout also closes the client's idle connections. That could sustain an
overload, but the stall was not reproduced.

### Review of the changed tests

A model that wrote none of these changes checked them.

| Change | Verdict |
|---|---|
| `FORBIDDEN` during a revocation | Valid for FIX, but it covered HTTP and Java too. It is now limited to FIX. `contract` checks the Logout. |
| Repeating `cluster status --wait` | The old check ignored the states, but the repetition raised the limit from 120 to 150 s. It is 120 s again. |
| Continuing after `halt.id_changed` | As strict: the report fails. |
| Two legal histories in the simulation | Valid. A lock after ABORT and a second execution still fail. |
| `timeoutMs` of 200 in `HttpConnectionTest` | The assertions are unchanged. |

The review found one regression. A resent FIX list from the future waited until 7 s after its SendingTime, holding a permit.
It now gets `UNKNOWN` at once.

### After the last fix, at `474df9a6`

`cluster status --wait` now reports the state that ended its wait, so the audit no longer repeats it. Each run below ran once, with seed 1, and passed.
Each recording caught all 69 planted violations.

| Run | Groups | Committed | Replies | Longest lock with a quorum |
|---|---|---|---|---|
| Separate machines, with power loss, pauses and one-way partitions | 121,394, and 650,807 in the background | 79,207 | 749,665 | 882 ms |
| `local --part 1/3` | 123,650 | 71,950 | 651,301 | 438 ms |
| `local --part 2/3` | 112,133 | 70,437 | 656,226 | 533 ms |
| `local --part 3/3` | 125,449 | 70,291 | 675,750 | 346 ms |

Together they had 34,993 submissions without a quorum, 120 halts, 27 limits, 18 revocations and 31 dropped dates. 464 locks outlasted 2.05 s, each
during an outage. `contract` passed 222 assertions, `terms` 172 orders, and `restore` 9,874 and 11,046 groups with empty and old disks.

On one idle machine, `chaos --seed 2`, `crashes` and `coordinator-down` each ran once and passed, with 1,522,955, 750,060 and 6,744,663 groups.
So did the two large [upgrades](upgrade-audit.md).

## Release 0.5.0

A model that wrote none of the product added rules for the new promises: gateways, streams, credit limits, roles and halt owners, tags,
abort amounts, closed venues and spares. The [README](../testing/audit/README.md#promises) maps each to its rules. No run found a lost trade or a wrong outcome.

Every run had seed 1 and shared 18 cores with builds and other test suites, so none says anything about speed. The recorder got 10 to 15% of a core
at the worst, and never reached its 800 groups/s. This is every run that was started.

| Commit | Audit | Run | Load average, start and end | Result |
|---|---|---|---|---|
| `24aa4980` | Unchanged | `local --part 1/5` | 83, 113 | Passed: 113,882 groups, of which 88,995 never started |
| | | `contract`, `terms`, `restore` | 83 to 154 | Passed: 222 assertions, 172 orders, 30,477 groups |
| | Extended | `local --part 5/5` | 107, 117 | No verdict: the recorder fell 60 s behind and timed out |
| | | `local --part 5/5 --spare` | 117, 82 | Failed: the HTTP stream's reader had crashed, and 3 Java reads got `FORBIDDEN`. No other violation in 75,873 groups. |
| `01c4cf0c` | | `local`, 30 faults | 75, 51 | The recorder timed out waiting for its Java stream to end. The complete recording passed `check`, with the `FORBIDDEN` rule below. |
| `8ee47537` | | `contract`, `terms`, `restore` | 51 to 117 | Passed: 358 assertions, 172 orders, 14,389 groups |
| | | `local --part 2/3 --spare`, a takeover and 11 faults | 117, 85 | Passed: 154,744 groups at 531/s, 111,807 committed, 102 credit limits filled to over 95% |

| `local` at `01c4cf0c` | |
|---|---|
| Groups; committed; replies | 220,373 at 355/s; 123,707; 1,597,022 |
| Longest lock with a quorum | 669 ms |
| Outcomes in each stream; while both gateways were dead | 155,473; 4,458 in Java and 4,475 in HTTP |
| Credit limits filled to over 95%; refusals; commits | 211; 50,591; 4,737, of which 801 while a node was down |
| Groups resubmitted with another tag; aborts with an amount | 34,670; 23,697 |
| Lifts by a lower role that got 403; closures of a venue | 83; 16 |
| Planted violations | 84, all caught |

`halt.lifted_by_lower_role` has no planted violation. It fired when a 200 was added to a recording. Lowering the recorded per-account limit by 0.05%
gave 8 `credit.limit_exceeded`, so the load does reach the limits.

### One rule was too strict

A Java request that is open during `token revoke` can get `FORBIDDEN`, because the shard's leader now checks the token too and can learn of
the revocation before the gateway. The request is rejected either way. The rule allows that only for a request that began before the command returned, and
its planted violation for a later one is still caught. The Java page now says so.

### Defects of the audit

- A recorder that was behind its schedule started every overdue group. Their TLS handshakes slowed it further, until it read replies a minute late,
  while another recorder process got its Java replies from the same cluster within seconds. That may also be the [unexplained stall](#unexplained-new-tls-connections-after-a-quorum-loss) above.
  It now skips groups that are 100 ms overdue, and the report has the achieved rate.
- The HTTP stream's reader ignored the chunked encoding. `stream.missing` flagged all 63,069 groups.
- The streams ended after eight empty batches, but a Java listener gets none from an idle cluster. They now end after 8 s without an outcome.
- The shared credit limit was raised as soon as a lowering returned, so no lowered value was ever certainly in force. Each now lasts 1 to 5 s. Runs before `8ee47537` had this gap.
