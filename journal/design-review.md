# Design review

## Question and method

After tuning, can a new maintainer follow a group from submission to outcome, and find each protocol
rule in one place? A model that wrote none of the code reviewed commit `d1fb009`.

It read all of `coordinator`, `participant` and `docs/`, and the main classes on a group's path in
`client`, `transport`, `consensus`, `server` and `venue-simulator`. Of most of `protocol`, `storage` and
`harness` it read only the comments. The whole tree was scanned for duplicated lines, unused methods,
method names, links, and identifiers in docs that no source has. Nothing was timed.

## Answer

Yes, with one obstacle. The leader's three phases and the venue's Paxos roles each have a class, and
"durable, then send" has one place for each log: `Outbox`, `PeerSender` and `GroupListener`. But the
call graph ends at every `CommandLog.append` and resumes in `ShardLeader`, and no page said so.
[The architecture page](../docs/architecture.md) now does.

One rule is spread out. The restart rule V6 has a single predicate, `Replay.precedesRestart`, but
`Voter`, `VenueAcceptor`, `Proposer` and `Learner` each apply it. It stays so, because it changes the
answer to each message in a different way.

## Changes

| Finding | Change |
|---|---|
| Four range checks with the same message, two of which formatted numbers differently | One `FieldChecks`. Errors in venue settings now print `100000000`, not `1.0E8`. |
| Durable directory creation in both `storage` and `server` | One `DurableFiles` |
| TLS setup in both gateways | Moved to `TcpServer` |
| Five methods and a constructor with no caller; `ArchiveStore.deleteArchive`, which only its test called | Removed |
| `LaneContext`, `Router` and `ShardState` each named two classes | The second ones are `ConsensusContext`, `RequestRouter` and `StoredGroups`. |
| No test failed if a replay kept a venue's earlier acknowledgements | `CommitProtocolTest` now does. It asserts the behavior, and does not show that safety needs it. |
| The venue rules and the venue settings each had two tables | One of each |
| The docs gave a ballot backoff of 150 to 300 ms, said that no actor waits for a write, that all links use TCP, and that a full restart needs the initial nodes | Corrected |

The duplicate detector reported 219 pairs. Most of the first 60 are constructors and option
declarations of the same shape. The range checks and the directory code were not among those 60: they
were found by comparing method bodies and by reading comments.

## Left as it is

- `UnansweredMessages` has one bit for each sequence number. If two messages of a group are in flight,
  as with a hedged CONFIRM, only a later heartbeat frees the second. That is safe for the throttle, but
  holds budget for at least 100 ms longer. Its effect on admission is not measured.
- `ShardLeader` serves status reads and the kill switch beside routing events. `Voting` and
  `Settlement` hold the measures for contended books beside the protocol rules.
- `Router` shares package-private fields with `ActorHost` and `Connection`, and `ActorHost` has three
  switches that only `ServerContext` sets.
- "Epoch" means three things: a venue's acknowledgement epoch, a Raft reply fence, and a period of
  constant faults in the checker. Each is confined to its own modules.
- The checker and the simulation's invariants repeat product types on purpose, so that they share no
  mistake with it.

## Second review

A model that wrote none of them reviewed the changes after `10cd22f`, which several authors made in
parallel. It read most changed product code and few of the tests. Nothing was timed. The simulation's
trace hash over 60 seeds is the same before and after the changes below. It does not cover `transport`.

A group's path is still the eleven steps of the architecture page, and each safety rule kept its
class. The first two items of the list above no longer hold.

| Finding | Change |
|---|---|
| `Voting` mixed the lease rule with deferral, hedging and contention statistics | `ReserveSender` has all that affects only timing. |
| `ShardLeader` served status reads, and set the kill switch that `Admission` checks | `StatusReader`; both halves of the switch are in `Admission`. |
| `Outbox`, the venue's "durable, then send", also timed the disk | `SyncDelaySampler` |
| Shards joined a ballot through `Acceptor.joinBallot`, and venues through two lambdas | Both use the method. |
| `ActorHost` managed a second host's mailbox and pacing, and copied the Unix socket switch to it | `PeerOffload`; the switch is in `HostSettings`. |
| `NetworkProperties` had one property left | `WritePacer` reads it. |
| `GenerateRun` no longer compiled, and the prefetching patch no longer applied | Fixed; `experiments/README.md` names each patch's commit. |
| The docs lacked the new threads, the start queue and peer heartbeats, and described the old index batch | Corrected |

The duplicate detector reported 23 new pairs. Of those, 22 match only in shape, and one is a
constructor's parameter list.

Left as it is:

- Admission is now the hardest part to follow. `StartQueue`, `AdaptiveRateLimit`, `DelayBaseline`,
  `FairShare` and `LogDelayLimit` are five controllers that act on the same traffic, each with its own
  tuned constants. Merging any two needs new measurements.
- `ActorHost` still has four optional modes, each with one caller. Write pacing, which is off by
  default, has two mechanisms and reaches into `Voting`, `VenueLinks` and `ShardLeader`.
- `JvmOptions` is long, but has one job. It sees no config when the launcher script calls it, so
  `leglock venue` gives a busy venue the heap of a quiet one.
- No build compiles `experiments/`, so its sources can break again unnoticed.

## Third review

A model that wrote none of them reviewed the changes after `643f5e7`. It read the changed product code
and most changed tests, but not `experiments/`. Nothing was timed. A group's path is still the eleven steps, and no
safety rule moved. The duplicate detector reported no new pair. `leglock venue` now reads its config for
the JVM options, and a test compiles the experiments, so the last two items above no longer hold.

| Finding | Change |
|---|---|
| `FailoverTest` asserted that a 2 s stall of all disks causes no election. That had become false, because a follower in `flushBlocking` answers no heartbeat. The test passed only because `MemoryLog` never blocks, and failed once the simulated node did. | The simulated node blocks, and a leader permits a blocking sync only while it has quorum contact without that follower. |
| `FileLog.flushBlocking` passed its decision to a callback through a field | A plain branch |
| `LeglockClientTest` accepted any number of kill switch requests. It was thought to have been weakened, but its first version collected them in a set. | It expects one request for each shard, and allows only retries of it. A client that sends each twice now fails it. |
| The docs said that no coordinator thread waits for the disk, gave a venue's old sync interval, and lacked spare followers and the CPU affinity | Corrected |

Another fix for the first finding restarted the leader's step-down timeout while its own disk stalled.
It passed the consensus tests, but covers only a shared disk, and keeps a leader that has lost both its
disk and its input.

Left as it is:

- `FileLog` has two ways to sync on the actor's thread, immediate for followers and paced for venues.
  Merging them changes timing, so it needs new measurements.
- A second copy of a message has four triggers in three classes: `ReserveSender`, `Settlement` and
  `ReserveQueue`. The protocol page lists them all.
- `InputBacklog.admitReserve` changes the overload state, so `Voter.findAnswer` is not a pure query.
  `ReserveQueue.onReserve` likewise queues or votes inside a condition.
- Two mechanisms have no gain on real processes so far: a lane's standby connections to the venues, and
  the immediate second RESERVE beside a deferred one. Removing either changes behavior.
- The whole-cluster simulation still has no sync that blocks an actor.

## Fourth review

A model that wrote none of them read the changes after `6dce17a`, the archive package, and steps 2 to 11 of a
group's path. No protocol rule moved. Its findings were mostly rules whose removal failed no test: closing
during a merge, least remaining work, and disjoint inputs. Each now has a test. `max_index_runs` makes a merge
backlog visible, and the quorum count and the book side index are each written once.

Left as it is: damage that a read finds in an index run discards the whole replica, although the index could be
rebuilt locally. That is safe, but copies the archive again. The third review's list also stands.
