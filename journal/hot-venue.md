# Thin books at the hot venue

## Problem

`hot-venue.yaml` should commit 98% at 150,000 groups/s with p99 <= 62 ms, and starve neither large nor
6-leg groups. We expected plain locking to commit 95%. In simulation it commits 89%.

The conflicts are a shortage of volume, and not only bursts. A side of the top symbol is asked for
673 lots/ms and holds about 11,100, which is 16.5 ms of demand. By calculation, a lot is unavailable
for at least 18 ms: 10.5 ms for the vote and CONFIRM to travel, 2.6 ms for a sync and a log entry, and
5 ms until makers replace it. Waiting for slower venues adds to that. So some of that book's demand
must abort under any two-phase protocol. A lever can shorten the lock, or choose who loses.

## Options, simulated

These figures are **simulated** (`experiments/hot-venue`): production actors, 150,000/s, 40 venues,
unlimited CPU, 1.6 ms per log entry, no checker, seed 1. Ratios are the percentage committed. "Top
book" is the groups with 500 or more lots in the hot venue's most traded symbol.

| Variant | All | 6 legs | Top book | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Plain locking | 89.1 | 83.1 | 24 | 29.1 | 55.3 |
| Without early RELEASE | 89.1 | 83.1 | 19 | 29.1 | 55.3 |
| CONFIRM and RELEASE ahead of RESERVE in each venue tick | 89.0 | 82.9 | 24 | 29.1 | 55.3 |
| Wait 2 ms at the venue | 89.9 | 84.1 | 32 | 29.5 | 55.5 |
| Wait 4 ms (**W**) | 91.6 | 86.7 | 29 | 29.6 | 55.6 |
| Wait 6 ms | 92.3 | 87.7 | 27 | 29.9 | 55.5 |
| Wait 12 ms | 90.8 | 86.1 | 48 | 30.4 | 55.8 |
| Every hot RESERVE timed by mean round trips, so that votes coincide | 91.8 | 87.3 | 32 | 30.8 | 56.1 |
| Every hot RESERVE after the other votes | 92.7 | 89.5 | 43 | 38.0 | 61.3 |
| Contended books only: after the other votes, or 12 ms (**D**) | 93.6 | 90.0 | 40 | 33.0 | 56.9 |
| The same, with a limit from measured round trips | 93.6 | 89.9 | 43 | 32.5 | 57.3 |
| CONFIRM twice, from a conflict share of 0.1 | 90.6 | 85.4 | 31 | 28.8 | 54.8 |
| W + D | 95.1 | 92.0 | 50 | 33.5 | 57.4 |
| W + D + CONFIRM twice, from 0.03 | 96.7 | 94.8 | 68 | 32.9 | 56.7 |
| W + deferral + aborting the top books' legs from 200 lots up | 97.3 | 95.8 | 0 | 31.5 | 57.0 |

- **Early RELEASE and message priority gain nothing here.** The venue that votes no is the hot one, so
  RELEASE frees only cold books. CONFIRM frees nothing until makers replace the lots. Early RELEASE
  stays, and the priority was not added.
- **A wait must be short.** It creates no volume, and at 12 ms large orders displace many small ones.
- **Timing every group costs peak.** Aligned votes took peak from 99.72% to 99.56% and wide from 99.43%
  to 99.17%, through expired leases, and added 1.8 and 1.6 ms to p50. Deferral with no limit expired
  3.1% of leases. So contention is measured for each book, and only its legs pay.
- **Measured round trips gain 0.5 ms of p50 and no commits** over a fixed limit, since the other votes
  already mark the right moment. They were dropped.
- **A second CONFIRM must use spare budget only.** Sent through the paced queue, it made admission
  refuse 2 to 3% of groups (at 4 ms per log entry). Its gain relies on independent delays for each
  message, as the reference workload has. On one ordered connection to a real venue it gains nothing.
- **Aborting large legs raises the count by starving them.** Rejected.

## First decision

The product got a wait of a tenth of the TTL, the deferral and the second CONFIRM. The lease still
counts from the group's first RESERVE, so it ends before every lock's TTL. Simulated, three seeds:

| | Plain locking | Product |
|---|---|---|
| hot-venue: committed, % | 89.1 | 96.7 / 97.7 / 97.6 |
| 6 legs | 82.7 to 83.1 | 94.7 to 96.3 |
| A leg of 100+ lots | 82.4 to 83.0 | 92.9 to 94.2 |
| A leg of 500+ lots | 59.9 to 60.3 | 70.6 to 72.4 |
| Top book | 22 to 26 | 60 to 72 |
| p50; p99, ms | 29.0 to 29.1; 55.2 to 55.3 | 32.0 to 33.0; 56.4 to 56.8 |
| Session messages | | 1.7 to 3.4% more |
| peak: committed, %; p99, ms | 99.72 to 99.74; 55.0 to 55.1 | 99.73 to 99.75; 55.1 to 55.2 |
| wide: committed, %; p99, ms | 99.39 to 99.43; 55.4 to 55.9 | 99.46 to 99.47; 55.3 to 55.8 |

**That missed the 98% target.** With 4 ms per log entry the product commits 94.2%, with a p99 of 62.7 ms.
The [anchor leg](anchor-leg.md) reaches 99.6%, but blocks when the hot venue fails.

## Real processes

`hot-venue.yaml` with the checker, 3 nodes and 3 shards on 8-core AMD EPYC virtual machines, JDK 25,
15 s after a 30 s warm-up, builds alternating, seeds 1 / 2 / 3. No run had a violation. Machines A and
B ran 20,000/s on 10 venues, since one run at 35,000/s was overloaded. C ran 10,000/s on 4 venues with
30 symbols, which gives the top book about the same demand with less load on the machine.

| Machine, build | Committed, % | `LIQUIDITY_LOCKED`, % | p99, ms | Log entry, ms |
|---|---|---|---|---|
| A, plain | 95.2 / 94.1 / 95.4 | 3.4 / 4.4 / 3.3 | 77 / 88 / 75 | 4.0 / 4.7 / 3.6 |
| A, product | 96.2 / 94.9 / 82.6 | 1.3 / 2.0 / 4.8 | 100 / 108 / 156 | 4.4 / 6.1 / 13.1 |
| B, plain | 94.3 / 97.2 / 96.9 | 4.2 / 1.8 / 2.0 | 79 / 60 / 62 | 4.5 / 1.6 / 1.8 |
| B, product | 97.3 / 98.1 / 98.2 | 1.2 / 0.7 / 0.7 | 88 / 69 / 68 | 3.9 / 2.8 / 2.1 |
| C, plain | 96.2 / 96.2 / 97.1 | 3.3 / 3.0 / 2.6 | 60 / 59 / 54 | 1.8 / 1.6 / 0.8 |
| C, product | 98.5 / 98.3 / 98.5 | 0.9 / 1.0 / 0.9 | 58 / 60 / 58 | 1.4 / 1.6 / 1.3 |

Conflicts fall by half or more in eight of the nine pairs. In the ninth, log entries took 13 ms. We
did not find out why, and it did not recur on B. With spare CPU (C) p99 moves by -2 to +3 ms. On the
busier machines it rose in every pair, by 6 to 9 ms on B and 20 ms or more on A, which is far more than
the model predicts.

`peak.yaml` at 20,000/s on 10 venues was too noisy to show a cost. Plain locking against the product:
98.0 / 98.8 / 98.3% against 96.4 / 98.7 / 98.2% committed, p99 of 110 / 70 / 106 against 147 / 73 /
98 ms, and coordinator CPU of 107 / 111 / 101 against 126 / 108 / 97 µs per group. `wide.yaml` and the
hot venue's CPU were not compared on real processes.

## Later levers

Simulated with 3 shards and 0.9 ms per log entry, seed 1. Each row changes only the first.

| Variant | All | 6 legs | Top book | p99, ms |
|---|---|---|---|---|
| The product above | 97.1 | 95.6 | 69 | 56.1 |
| A wait of a sixth of the TTL | 97.2 | 95.7 | 76 | 56.6 |
| A deferral of up to 18 ms | 97.4 | 95.9 | 70 | 57.0 |
| CONFIRM twice from a conflict share of 0.01 (4% more messages) | 97.6 | 96.2 | 73 | 55.4 |
| Deferral and second CONFIRM from 0.004 (5% more messages) | 97.8 | 96.5 | 79 | 55.4 |
| The venue sends a contended book's votes twice | 98.2 | 97.2 | 80 | 54.6 |
| Overdue RESERVEs repeated, and [paced admission](admission-pacing.md) | 98.0 | 96.8 | 74 | 52.1 |

The second vote was left out. It adds work to the busiest threads, and gains only from the injector's
independent delays. The further CONFIRMs would use the budget that absorbs a pause.

## Calibration

At full size that design committed 93.6%, not 98%. With the real run's mean log and vote delays, the model
still gave 95.4%. Random stalls of the shared disk closed the gap. Their size was fitted, not measured.

| | All | 6 legs | A leg of 500+ lots | p99, ms | Log entry, ms | Hot; other votes, ms |
|---|---|---|---|---|---|---|
| Real, 32 cores | 93.6 | 90 | 58 | 68 | 2.6 | 14.8; 17.9 |
| Model, three seeds | 93.7 to 94.5 | 90.0 to 91.1 | 56.6 to 58.0 | 67.6 to 68.2 | 2.6 | 15.5; 18.0 |

The lock and the makers now keep a lot away for over 22 ms, so by calculation the top book can serve about
70% of its demand. Legs of 90 lots or more are 4% of its orders and 29% of its lots. **A high commit ratio
and equal treatment of large orders therefore conflict** in the top few books, and only there.

## Queues by book

Simulated, seed 1. The calibration was still changing, so rows compare only within a block.

| Variant | All | 6 legs | 500+ lots | Top book | p99, ms |
|---|---|---|---|---|---|
| **1.7 ms per entry, no stalls:** the design above | 96.1 | 93.5 | 60 | 6 | 61.8 |
| A queue of 2,000 in place of 256 | 96.1 | 93.5 | 60 | 6 | 61.8 |
| That, with a wait of 10 ms | 97.0 | 94.7 | 60 | 3 | 62.7 |
| 10 ms, strict arrival order for each book | 94.8 | 91.0 | 66 | 30 | 64.6 |
| 10 ms, smallest first | 97.9 | 96.5 | 61 | 2 | 61.3 |
| 10 ms, arrival order until a timeout and then smallest first (**Q**) | 97.8 | 96.3 | 63 | 1 | 61.3 |
| Q, also waiting for makers | 97.8 | 96.3 | 67 | 2 | 61.2 |
| The same, for as long as the lease allows | 98.0 | 96.5 | 71 | 1 | 61.2 |
| **Calibrated:** the design above | 93.7 | 90.0 | 58 | 6 | 68.2 |
| The last variant, back in arrival order every 150 ms | 96.6 | 94.2 | 71 | 10 | 68.6 |
| + the venue sends contended votes twice | 97.4 | 95.5 | 74 | 12 | 67.4 |
| + thresholds of 0.003 and 0.01, and the other venues get RESERVE twice | 97.9 | 96.3 | 76 | 14 | 66.7 |
| + [earlier repeats](hedged-reserve.md#an-earlier-repeat): **the product** | 98.0 | 96.4 | 76 | 14 | 65.9 |
| The product, seeds 2 and 3 | 98.2, 98.3 | 96.7, 96.9 | 76, 77 | 10, 16 | 65.9, 65.8 |

Committed lots rose from 88.5 to 94.6%, so the gain is not only a choice of smaller orders.

- **Accumulating lots for large orders everywhere was a wrong guess.** In a book that is short of volume,
  every order then waits to its deadline. It works in the books that can meet their demand.
- **Smallest first alone starves the top book's large orders.** A return to arrival order every 150 ms
  costs 0.3 points of the total and doubles their ratio, from 6 to 12%.
- **A wait often ended just before it would have succeeded.** The awaited lots had traded, so the book
  answered `NO_LIQUIDITY` until makers replaced them. Such an answer now continues a wait. It starts
  none, or an order with an impossible limit would block its book. Our first version still let such an
  order block once it had queued behind another, which `ed7b3fd` fixed.
- **The second vote was rejected too early.** Its prototype also had a flaw: the leader took the copy for
  the answer to CONFIRM, and freed session budget early. A copy is now marked.
- **No gain:** a third CONFIRM, a deferral of 9 or 15 ms, and choosing groups by lots in place of conflicts.
- **Not built:** a retry after a no vote is a wait with a round trip more, and the venue has recorded ABORT
  by then. Pacing the start smooths bursts, which the queue now does, but adds no volume.

Large orders in the most traded book still mostly abort. [Levers](levers.md) has each mechanism alone.

On real processes (8 cores, 10 venues, 30 symbols, no violation), before and after the book queues. The
first pair ran a prototype at 35,000/s, and the others `c58cc41` at 30,000/s:

| Log entry, ms | All | 6 legs | 512+ lots | p99, ms |
|---|---|---|---|---|
| 2.6, 2.3 | 89.8, 95.8 | 84.5, 93.2 | 42, 65 | 102, 82 |
| 1.2, 1.3 | 98.2, 99.4 | 97.1, 98.9 | 55, 87 | 55, 55 |
| 2.8, 2.9 | 90.3, 93.3 | 85.2, 89.3 | 43, 65 | 98, 102 |
