# Seeded sequences of an operator's mistakes

Each list of recovery cases missed the next case. `OperatorSequence` therefore runs 12 seeded steps on real processes:
trade, change the config, copy, back up, replace a node, damage or roll back disks, and recover. After each step the
cluster must serve every reported outcome, or be stopped and name the cause. A seed takes about 3 minutes.

On 8d38d42 it fails at seeds 2, 4, 8, 10, 11 and 12. On b722b1c, seeds 17 to 47 gave 29 passes and two failures:

- **Seed 47.** A node adopted a venue's redacted config, so the admin token got 401.
- **Seed 39.** After `recover` on emptied nodes, one node got back its data directory from before the recovery.
  The recovered shard had restarted its Raft terms and indexes, so the old log won the election, and the shard stopped
  with `DATA_LOST`. One old disk is within the tolerance. The first two options were rejected on paper:

| Option | Assessment |
|---|---|
| Start a recovered shard at a higher term | The old log loses the election, but its committed entries contradict the leader's. Its archive skips each record index that it has, which would mix the histories. |
| Store a recovery generation with the data, and send it in the restart probe | Emptied nodes would count from 0 again, so an old directory could have the higher number. It also needs every Raft group to check it. |
| Store the recovery's time, and compare it in the handshake (chosen) | One check covers all logs and the archive. The older node quarantines them and rejoins as an empty disk. Every node stores the time before any enforces it, so an interrupted command quarantines nothing. A clock that is set back past the old directory's creation defeats it. |

On eb8b1b84, 196 of seeds 1 to 200 passed. All four failures were faults of the product:

- **127 and 179.** A group rebuilt from an incomplete ledger answered a resubmission with `filledQuantity` 0 for a leg that had traded.
- **63.** `recover` named one incomplete ledger per attempt, so the operator accepted a loss without seeing all of it.
- **136.** With foreign ledgers and an old config, it suggested accepting the config's loss before it noticed the foreign input.

On a903007a, 199 passed. Seed 127 went further: a rebuilt group renumbered its remaining legs, and a later replay wrote the wrong
`legIndex` to a venue's new ledger. The group now keeps the mask of its submitted indexes.

On 6845d803, seeds 1 to 204 all passed.

## Stale copies of ledgers

No ledger shows that another's copy lacks a one-venue group or a group's only execution, and copies of one age agree. Only
the venue's own disk can prove a copy current.

| Option | Assessment |
|---|---|
| Compare event counts with the venue's ledger if it is on this host | Built first. A remote venue's copy got only a warning, and was trusted. |
| Ask the running venue for its position | Rejected on paper. Recovery needs stopped venues, and one can still execute a lock between its answer and its stop. |
| Have the venue mark its ledger when it stops | Rejected on paper. A copy from an earlier stop has the mark too, and a killed venue writes none. |
| Serve a digest of the files from the venue's address, under the data directory's lock (chosen) | The answer cannot be stale. It costs one more command on each venue's host. A copy without that proof counts as incomplete. |

The check between ledgers uses the highest watermark, not the next
sequence number: above the watermark, a number that no ledger has can be a RESERVE that was in flight at the crash.
