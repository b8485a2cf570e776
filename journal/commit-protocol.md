# The commit protocol

## Problem

A venue must be able to end a lock with every coordinator dead, and no leg may execute once another
leg's lock has ended. Plain two-phase commit gives the second and blocks on the first. Releasing at
the TTL gives the first and breaks the second ([release-at-ttl](release-at-ttl.md) counts how often).

## Options

| Option | Why not, or why |
|---|---|
| Two-phase commit with cooperative termination | Blocks whenever all venues voted yes and none has heard the decision. |
| Paxos Commit over the coordinator replicas | Needs a coordinator majority, so it does not terminate with all of them dead. |
| Three witness venues as acceptors | Survives the coordinator and one venue failing together, but adds a hop and three throttled messages to every group. Not built. |
| Presumed commit | Lower floor, but venues execute with no coordinator decision. Measured in [presumed-commit](presumed-commit.md). |
| Two-phase commit as ballot 0 of Paxos, with a wheel quorum | Chosen. The normal path is exactly two-phase commit: two inbound messages per venue and no traffic between venues. |

## Where the starting design was incomplete

The starting design fixed the quorums and the lock states. Writing the restart and forgetting rules
as messages showed five gaps. The models in `model/` have a mutant for each of the first four.

1. **The restart boundary was read from any leader's logon.** A deposed leader would give a sequence
   number that is too low. The venue would then trust its disk for a group on which it had voted.
   The boundary now comes from a log entry proposed after the request, and echoes a random
   incarnation number.
2. **An acknowledgement could outlive its disk.** A venue executes and acknowledges, dies, and
   returns on an old disk. Its replay finds no outcome yet. The delayed acknowledgement arrives, the
   shard closes the group, and the ledger never regains the fill. Acknowledgements now carry an
   epoch that each replay advances. The first idea was to log the venue's incarnation. That fails,
   because incarnations are unordered and a delayed request would reinstate the old one. A counter
   in the leader's memory, prefixed by its term, is ordered and needs no log entry.
3. **FORGOTTEN had no meaning for a venue that still held the lock.** It would have asked forever.
   After a complete replay it can only mean ABORT. That let the shard drop an aborted group at once,
   send RELEASE only once, and do without an index from sequence number to outcome.
4. **A group on a single venue is a quorum by itself.** The venue could abort alone, lose that with
   its disk, and then choose COMMIT in a full-set ballot while its ABORT was still in flight. After
   a restart such a venue now runs no ballot, and the shard's first logged outcome decides.
5. **"The first BEGIN applied wins" made every replica search the ID index.** A leader has applied
   all earlier terms before it admits anything, so it alone can keep duplicates out of the log. That
   removes two of the three lookups per group.

Termination was also stated too strongly. A restarted venue cannot count itself, so the shard alone
is not enough for it. `docs/protocol.md` has the exact condition. And one dead venue held back
every other watermark: see [venue-recovery](venue-recovery.md).

## Session budget

The throttle counts arrivals, and the injected delay varies by 39 ms. Pacing by send time must
therefore spread 500 messages over 139 ms, which is 360 per window. The hot venue needs 297 per
session at peak, so that fits, but one pause of the venue delivers a backlog at once and is rejected.
Holding each message from sending until 100 ms after its answer is safe under any pause, and allows
about 420 per window at a 10 ms round trip. Both figures are arithmetic, not measurements.

## Reasons for smaller rules

- **The quorum probe** keeps a venue that can send but not receive from repeatedly preempting one that can finish.
- **The bound of 300 ms a step.** Recovery takes five steps, each a message delay and an fsync, within P3's 2 s.
- **A refusal cannot settle a request whose earlier attempt went unanswered (C1).** So after its start timeout, or 1 s at
  most, the client asks the shard to log an abort instead. It then has a final answer as soon as the shard has a quorum.
- **A book serves waiting RESERVEs in arrival order**, so that freed lots accumulate for a large order. After a wait
  times out, it briefly serves the smallest first.
- **After a cold start, an inherited group waits only 300 ms for a silent venue**, because P3 requires an answer after an
  ordinary restart. The cost is that an undetected rollback of every replica can break atomicity. The bounds against
  which venues are verified are logged, so that they stay fixed through later leaders and restarts.
