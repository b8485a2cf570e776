# A witness for one-venue groups

## The problem

The only venue of a group was a quorum alone. It expired a lock, lost its disk before the shard heard
of it, and answered the next CONFIRM with "restarted". The shard then logged COMMITTED, and the venue
executed a group whose liquidity it had released.

The replay model and the simulation both excused this: a release on a lost disk "bound nobody". That
was wrong, because the book had given the liquidity to others. With the excuses removed, release 0.1.0
fails in Spin after 4,886 states, and in 7 of the first 300 simulation seeds.

After the disk is gone, the shard cannot tell "executed on CONFIRM" from "expired". One of the two must
reach a second node before it happens.

## Options

Only the last was built. The others were rejected by argument.

| Option | Result |
|---|---|
| Release only with the shard | Safe and simplest, but P3 fails with every coordinator down. A cluster of one venue works this way. |
| Execute only after the shard logs the outcome, and abort after a restart | Keeps P3 with no third node. It adds a message and a round trip to every one-venue group. |
| A second venue as a full Paxos acceptor with no leg | It needs ballots in the ledger without a lock, a PREPARE that writes no tombstone, and a proposer for when the venue returns with an empty disk. A restarted witness would not count. It would not retire V8, which a cluster of one venue still needs. |
| The witness's existing tombstone, beside the ballots | Unsafe: the venue and the shard can choose COMMIT while the witness writes ABORT. |
| **The witness stores one bit, the abort intent** | The venue runs no ballot. One round trip, no change to the normal path, and a restarted witness counts at once. |

## What the checks showed

- A query need not fence a later intent. If the earlier process released, the witness had the intent
  before that process ended, and so before any query.
- Two queries can therefore differ, so a restarted venue must not release on a report
  (`RELEASE_AFTER_RESTART`). Spin finds this at once. The simulation missed it in 3,000 seeds.
- Holding the witness's watermark at an open group would let a dead venue make the witness's state grow
  without bound, as in [venue recovery](venue-recovery.md). After 500 ms the logon lists the group as
  unsettled instead.

## Costs

- With no coordinator, a one-venue lock needs its witness. It needed nobody.
- After a restart, such a lock with a COMMIT decision needs the witness as well as the shard.
- A venue's intents share one peer session, of 500 messages per 100 ms. Spreading them by sequence
  number would raise that limit, but any dead venue would then block some of every venue's locks.
- A lock that release 0.1.0 expired has no intent, so it is safe only while its ledger survives.
  That matters only while its group is open, and [an upgrade](../docs/runbook.md#upgrade) starts by waiting until none is.
