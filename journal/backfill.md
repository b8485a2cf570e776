# Taking locks before the ledger is complete

## Problem

A venue on an empty disk took no lock until the shards had replayed its whole history: 15 s at 10 million small outcomes, and 59 s at
30 million. It also kept two bits for each group of that history in memory, wrote one segment without a checkpoint, and started
again from the first page after a crash. Each page was read on the leader's lane.

## Options

They were compared on paper. The chosen one was checked in `model/replay.pml`, in the simulation and on real processes.

| Option | Verdict |
|---|---|
| Take locks early, and hold the watermark back until the replay ends | The verdicts and the one segment still grow with the history, so the next restart is slow. |
| Leave a hole, which `SegmentRepair` rebuilds | It needs every shard at once, restarts after a crash, calls no books, ends no restored lock, waits for each dropped date, and is not simulated. |
| Replay the archive's tail first, from a cut that the first page names | A group can be pending for hours, so no position bounds the tail. It also needs a second first page. |
| **Store the rest of the replay beside a normal watermark** | Chosen. The leader already resends the fills of its open groups, and its watermark already lists the undecided ones. So there is no tail. |

`SegmentRepair` stays. After damage nobody knows which executions are lost, so it must scan the ledger. A gap is known exactly. The repair
waits until the gap is filled, and starts at the gap's lowest sequence number if the damaged segment can have had its pages.

## Each execution once

A position excludes a second copy, so a backfilled execution needs no verdict in memory. The page and its new position share a ledger
record. Whatever else the ledger has in the gap keeps its verdict until the gap is filled: the old disk's groups, restored locks and pending groups.

A recovery reorders the archive, so positions do not survive it. Starting again from position 0 would need the repair's scan of the ledger.
`recover` has stored that ledger's trades by then, so the venue exits and starts on an empty disk instead.

## The books

`restoreExecution` takes lots from the book. That is right for books that roll back to the ledger: until they have every lost trade, they
offer lots that have traded. Such books must wait, and the SDK cannot tell which kind it has. So a backfill is the books' choice
(`allowsBackfill`), and a program for 0.4.0 gets the same calls as before. The simulator and the example reopen with new orders. For them,
hundreds of thousands of old trades a second would only empty the open books, so `backfillExecution` leaves the orders alone.

Not changed: a group with a COMMIT decision and no outcome, whose lock the disk has lost, is not put back in the books before new locks.
Waiting for it would let one dead peer stop the venue. If it commits, `restoreExecution` trades it on open books.

## Results

```sh
VENUE_COUNT=6 experiments/large-archive/preload D 10000000 --tls --set workload.rate=10000
python3 experiments/large-archive/empty_disk.py ./leglock D --duration 85
./leglock run experiments/large-archive/backfill.yaml --output OUT
```

Three nodes, six shards, six venues and 10,000 groups/s shared eight cores of a machine with a load average of 50 to 100, and its one disk.
The hot venue, which has a leg of nearly every group, was killed and erased. Times count from the `cluster up` command.

| Build, outcomes | Listens, s | Takes locks, s later | Ledger complete, s later | Committed meanwhile, % |
|---|---|---|---|---|
| Old, 10 million | 3.0 | 38.3 | 0 | No group of that venue |
| New, 10 million | 4.7 | 1.4 | 41.6 | 95.5 |
| New, 10 million | 3.4 | 1.3 | 37.5 | 97.3; 99.9 afterwards |
| New, 100 million | 3.0 | 1.4 | Not awaited | 97.3; 97.9 before the fault |

The last row had one node, sixteen saturated cores, and all six venues backfilling. `reconcile` found no difference after the second row. A first run, without load, is
not in the table: a readiness probe waited 20 s for the idle warm-up. The old build was not run at 100 million.

**So 99% during the fill is not shown.** In the third row, five intervals of 5 s committed 99.5 to 99.9%, and two 93% and 89%. Their cause was not found, and other
work shared the disk. The second row's figure includes the first seconds of a new JVM, and the later rows start at the first full interval.

The fill is bound by its round trips: each shard has one page of 1,024 executions in flight, over the injected latency and an fsync.
So six shards give about 260,000 executions a second, and a day at peak takes four hours.

`backfill.yaml` adds a leader's death, an old disk, a second empty disk and a crash. It passed the audit of 959,704 groups, with 1,226,389
backfilled executions. While the machine was quiet, the venue took locks 2.5 s after its restart, and 99.4% committed in the next full interval.

With `--interrupt` at 5 million outcomes, the script killed a node, crashed the venue and erased it again during the fill. The three starts took locks 1.0, 0.3 and
0.7 s after they listened, `ledger export` refused the ledger meanwhile, and `reconcile` found no difference in 5,191,538 outcomes.

## Mistakes

- The first script audited the preloaded cluster. Its groups have no client history, so the checker reported each as unsent. `reconcile` checks those runs.
- The simulation first gave every page of a venue the same size, down to one group. A restored lock of a distant venue then waited 40 round trips, and
  missed its bound. Pages now grow by half, and a shard with a restored lock in its gap is not paced.
- The simulation did not catch a gap that omits the old disk's pending groups before that search was stopped, so no mutant has it. `BackfillTest` does.

## Open

A restored lock ends when the scan reaches its outcome, as it did before. That is in the first pages, unless its group was pending for long after the copy of
the disk was made. A lookup by ID would bound that wait.
