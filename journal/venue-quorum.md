# Restarting without dead and closed venues

## Problem

After a restart of all nodes, one venue that was down stopped every new group until an operator waived it. Any venue could be the
only one that knew of a trade which restored disks had lost ([shard-rollback.md](shard-rollback.md)). A venue that closed for the
night was such a venue, kept the status unhealthy, and was still the witness of its neighbour. Because that wait was so costly, a
restart of two nodes of three skipped it, and [an ID could trade twice](bugs/lagging-voter-trades-twice.md).

## What a cold start waits for

The options were compared on paper, and the chosen one was checked in `model/rollback.pml` and the simulation.

| Option | Result |
|---|---|
| Wait for every venue | The stall. It stays for a first start and for `recover`, where the log says nothing about the venues. |
| Ignore one missing venue | Loses a trade on that venue alone. |
| A proof of a clean stop at the venues | Does not cover a power loss. |
| Ignore venues that the config lists as closed | The config is restored too. They may have opened and traded in the lost history. |
| Confirm each close at the other venues | The dangerous change is the opening, and the shrinking of the quorum from two venues to one. |
| Drop silent venues from the quorum | Tolerates any number that died earlier. But if two of the remaining three then die, no group starts, although the dropped ones have returned. |
| **Read and write quorums over the open venues, changed like a Raft membership** | Chosen. Groups on two open venues need nothing new. |

The first design confirmed a change with a marker and then logged the new members. A copy from between the two has the marker and the
old members, so no old member is ahead of it, while the lost trades are on the new ones. Hence the joint state
(`IGNORE_NEXT_MEMBERS` in the model).

## What no rule can do

Close every venue, switch them off and restart the nodes. Then open one. Each process has the state that it would have if the nodes had
been restored from the night before, and other venues had traded and closed since. Waiting is a stall after an ordinary weekend, and
trading risks an ID only after a rollback of a majority. So the shard trades, and the limit is documented. Two rules narrow it:

- The quorum stores when each closed venue is due to open. A cold start counts those whose time has passed, so an old copy is caught
  if the venues follow schedules. The cost is a waiver after an outage that spans a whole trading period.
- A change waits 3 s for the old members. Waiting for ever would let venues that were switched off at their closing second block those
  that open next.

## A group on one venue

| Option | Result |
|---|---|
| A tombstone for the group's own number at a second venue | `recover` and the checker read a tombstone as an abort of that group. |
| A new ledger entry | Another format, for what a skipped number already does. |
| Send the marker beside the RESERVE, and hold the decision | Faster by a round trip. But the lease would then depend on a venue that the group does not use, and a distant one would abort it. Not built. |
| **Hold the RESERVE** | Chosen. It costs latency and no lease. Under load the votes of later groups replace the marker. |

The reference workload has no such group, since its first leg is alone on its venue. Its added work is a scan of the legs until two
members are found, at admission and at BEGIN, and one array store for each answer. `LeaderAllocationTest` is unchanged.

Most full restarts now skip 2^40 sequence numbers, because some venue is last. Each replica counted the gaps twice for each group, so
that sum is now cached.

## A closed witness

A restarted venue cannot finish a one-venue group without its witness, so a retired witness would have blocked such groups for good.

| Option | Result |
|---|---|
| The venue chooses a witness from its config | After a lost disk, nobody knows whom it chose. |
| Announce the witness in the logon | A RESERVE can overtake it. |
| **A function of the quorum at the group's BEGIN, sent in the RESERVE** | Chosen. The shard tells a restarted venue, so the ledger does not change. |

## The lagging voter

The replica that kept running cannot tell from its own state that the others restarted. Its votes can: each now says whether the voter
is past its cold start, and a leader without such a majority verifies its venues. A paused leader needs no election, so a restarted
voter that finds a majority like itself raises the term. At first the rule held for any number of venues. But with two, one dead venue then
stopped all trading after a restart of two nodes, which `ResubmissionEndToEndTest` showed. The fix is only free from three open venues on, so below
that a continuous voter counts as before, and the issue stays listed.

## Evidence

| Check | Result |
|---|---|
| `rollback.pml`, three venues | Holds in 143,188 states, and its seven mutants fail. Four venues did not finish in 100 s. |
| Six mutants in the simulation | The first script did not catch the closed witness's report in 7 minutes. It now closes that witness in half of its runs, and seed 8 does. |
| The script of the lagging voter, on real processes | `SHARD_STOPPED` with old disks and `NO_QUORUM` with empty ones. The ID did not start again. |
| 500 groups/s on six venues for 100 s. Two and then three close, stop and reopen, one on an old and one on an empty disk. | 37,325 committed, 14,082 `VENUE_CLOSED`, no other failure. The audit passed. |
| `restart-with-dead-venue.yaml`, six venues, 2,000 groups/s, on a machine with a load average of 45 | Trading resumed without a waiver, and the audit passed. The machine was so overloaded that 11% committed, so the run times nothing. |
| Six venues, three shards, one dead venue and no other load. All nodes are killed and started, three times. Load average 42. | Groups commit 7.3, 6.1 and 6.3 s after the start command. Not timed at peak or with 40 venues. |
| 150 groups of each kind, one at a time over HTTP, on that cluster. One run. | Median 46.8 ms on one venue and 37.7 ms on two. With two venues open, so that none waits: 39.3 and 40.4 ms. All committed. |
| Simulation, seeds 1,000 to 2,499 | None fails on `9cc767e5`. On `4c1f70e1`, seed 1233 violates `REVOCATION` at a gateway before any venue closes. Its cause was not found. |

The status still warned of a low commit ratio while clients sent to closed venues, which only the run under load showed. Those
refusals no longer count.
