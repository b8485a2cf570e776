# Named markets

## The problem

A future against its parts could not be written down. `CME`, `ESH7` and `rates-desk/jdoe` were unknown names,
1.08345, -1.25 and a quantity of 0.25 were invalid, and a new listing needed a new cluster. The constraints:
group files are byte-identical on all replicas, a92b405's data must open, and nodes should carry only integers.

Options that were not built were rejected by argument, and have no measurements.

## What a leg carries

| Option | Result |
|---|---|
| Names and decimals | No table to distribute, but strings in every log entry, message and ledger line |
| A hash of the name | 100,000 accounts in 31 bits give about two collisions, and a typo can hit a real name |
| One integer per symbol, and fixed-point values | Survives a tick change, but no one scale fits both a tick of 1e-10 and a quantity of 1e10 |
| One integer per symbol, and the config revision in BEGIN, as config-log.md proposed | Every reader of an old outcome needs that old revision |
| **One integer per immutable definition** | Chosen. The integer is the version, so no revision is ordered against groups. |

Named integers start at 2^20. Otherwise an old program's `S0001` at 100.25 would trade some named instrument at
10,025 ticks. That costs two bytes per leg. Values of the numbered market keep their bytes, so old log entries
replay to the same group files.

## Distribution

100,000 instruments are 2.3 MB, and 100,000 accounts 1.2 MB. In a Raft entry, 40 venues would be 90 MB, so the
config names tables by hash. A process adopts a revision at once and withholds its lease until it has the tables.
Holding back the revision instead would have needed a second, pending config in the log's leader.

With one revision, a gateway could use an integer up to 250 ms before a leader knew it, and 500 ms before a venue
did. So a first revision appends the new entries as retired, which needs no status of its own. The opposite race
remains: a client uses the old definition after the leader has retired it. That is a refusal. Accepting such a group
would let a stale program trade on the old tick for ever.

## Wrong guesses

- *Equal integers decide whether a resubmission is the same group.* After a tick change the same JSON has other
  integers, or is no longer valid, and P2 still requires its outcome. The leader compares names and decimals when
  the integers differ, and a value that fits only an older definition resolves to that one.
- *Then tick and lot size in each fill are enough.* A resubmission after a change of multiplier would have reported
  its net cost under the new one. Fills carry the multiplier too: 6 bytes in all for a typical named fill.
- *The venue count only sizes arrays.* It also decided whether `V00` has a witness, and was part of each data
  directory's identity. Both now use the count at the cluster's creation.
- *The checker can keep its integers.* A user's history and an exported ledger have only names and decimals, and one
  name has several tick sizes. It now holds those, and takes the multiplier from the ledger, not from the client.

## Runs

All ran on a machine with a load average of 40 to 100 on 32 cores, so their timings are upper bounds.

| Run | Result |
|---|---|
| `chaos.yaml --rate 1000 --duration 60 --seed 1`, a change every 10 s | 64,969 groups, no violation, 726 `NET_LIMIT_EXCEEDED`, 1,009 `NOT_TRADABLE` (suspensions included) |
| Twice `--rate 500 --duration 75 --seed 2`, a change every 5 s, plus two empty disks and a restart of every node | **Both failed**, with no P1 violation: 23 `LATE_LOCK`, then 5 `LATE_LOCK` and 13 `RESUBMISSION_REFUSED`. Each example that was read lies in a restart of 14 to 16 s, of which the checker excuses 10. One venue took 14 s to open its ledger. [Later runs](promise-audit.md#chaos-with-seed-2-and-no-spare-cpu) reproduce both by CPU starvation. |
| At 300 groups/s, add 100,000 accounts and 100,000 instruments at each of 3 venues, then change the traded tick | 16 s per command, of which 4.2 s are lease waits. 40 groups were refused with `NOT_TRADABLE`. |

Not measured: `peak.yaml` before and after, the cost of named groups at peak rate, and 40 venues of 100,000
instruments. Each node and client holds every table as objects, which will be the first limit at that size.
