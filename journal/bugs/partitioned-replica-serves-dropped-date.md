# A partitioned replica returns an outcome of a dropped date

- **Found by:** a model that tested recorded histories.
- **Symptom:** The link between two of three nodes was blocked, and a date was closed, exported and dropped. One node then answered
  200 with the group's true outcome, and the others 410. Nothing started.
- **Cause:** A replica answers from its archive without asking the leader, and has not received the drop.
- **Why it is open:** That replica has the same state whether or not the date was dropped, so it cannot give both the outcome of an
  open date and `TRADE_DATE_DROPPED`. It could only give neither.
- **Rejected:**
  - Confirming each dated outcome with a quorum. With every status read of a dated ID sent to the leader, the expected failure passed, and
    `partitionedReplicaReturnsTheOutcomeOfAnOpenDate` failed. A shard without one would withhold every dated outcome that it stores, just when
    traders need to know what traded. Doing so only for a closed date misses a replica that lacks the close too.
  - A `drop` that waits for every replica. One dead node would block the command that frees a full disk.
- **Test:** `MissedDropTest`, which has the expected failure.
