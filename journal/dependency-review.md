# Dependency review

A model that wrote none of the code read it against what it relies on. It found two kinds of
fault, both fixed. Apart from the YAML experiments and the regression tests, this was reading only.

Sources: the source archives of MicroRaft 0.9 and QuickFIX/J 2.3.1; the bytecode of Netty 4.2.21,
whose source archive was unavailable; experiments on Jackson 2.23; and excerpts of
[EDB's note on fsync errors](https://knowledge.enterprisedb.com/hc/en-us/articles/13522554539164-Lost-async-page-write-Linux-and-fsync-errors)
and [a note on abstract sockets](https://utcc.utoronto.ca/~cks/space/blog/linux/SocketAbstractNamespace).
"Our code" means that only the calling code was read.

## Fixed

| Assumption | Source | Finding | Fix |
|---|---|---|---|
| An fsync at restart makes every readable record durable | EDB | After a failed fsync Linux does not write the pages again, and the next fsync succeeds. The process stops, but its successor reads the archive's tail from the page cache, reports it durable and lets the Raft log be truncated. The log has the same fault without O_DIRECT. | `PageCache.rewriteRange` at recovery. `ArchiveStoreTest` and `BufferedRecoveryTest` check that the bytes are written again; no real device error was injected. |
| A YAML integer is decimal | Experiment | `050` was 40, and a limit of `0100` was 64 | Rejected; `YamlFilesTest` |
| Aliases are resolved | Experiment | `*a` became the string `a` | The same |
| A value of the wrong type is an error | Experiment | A limit of `""` became an absent limit, the boolean `2` became true, and the names `1.50` and `1e5` became `1.5` and `100000.0` | The same |

## Confirmed

| Assumption | Source | Finding |
|---|---|---|
| MicroRaft's store may return before the sync | `RaftStore`, `AppendEntriesRequestHandler`, `VoteRequestHandler`, `FlushTask` | Its contract says otherwise. `PeerSender` restores it by holding votes and acknowledgements until the sync. `FlushTask`, which would count an unsynced leader copy, is discarded. |
| A commit needs a majority | `RaftState.logReplicationQuorumSize` | MicroRaft commits on half of 4 or 6 voters. `RaftCore.countOwnCopy` compensates. |
| Only the current term commits by counting | `tryAdvanceCommitIndex`, `AppendEntriesSuccessResponseHandler` | True, and replies of other terms are ignored |
| A failed Raft task stops the node | `RaftNodeStatusAwareTask` | MicroRaft logs and continues. `RaftCore` calls the task's body directly. |
| Created and renamed files survive a power loss | Our code | Segments, group files, runs, `cluster.yaml`, `identity` and the corruption marker all use sync, rename, directory sync. A run is published after its groups are synced, and merge inputs are deleted after the output is. |
| O_DIRECT writes are aligned and durable | Our code | Buffer, offset and length are multiples of 4,096, and O_DSYNC is set. A failed write is never retried. |
| Turning auto-read off stops input | `ByteToMessageDecoder`, `SslHandler.readIfNeeded` | Both request a read after one that produced no output. `Connection` and `ReadGate` suppress the decoder's request. FIX has no gate, which first looked like a fault, but the reads end with the next message of at most 16 KiB. |
| Unsent output is bounded | `ChannelOutboundBuffer`, our code | Water marks only report. The binary protocol and FIX close at a limit, and HTTP stops writing. |
| TLS identifies a node | Our code | Host name checks are off and client certificates are optional, but only the cluster's CA is trusted and the handshake checks the common name |
| A malformed FIX list starts nothing | `Message.parseGroup`, `DataDictionary`, `DefaultSessionFactory` | By default the engine validates checksums, repeated and misordered tags and group counts |
| The FIX engine's memory is bounded | `SessionState`, `Session.close` | Its out-of-sequence queue is not, so `FixSession` limits it. Here `close` only unregisters the session. |
| JSON input is exact | Our code | Duplicate fields and trailing content are rejected, and decimals are parsed from text |

## Open

- Servers did not fall back from the Unix socket to TCP ([since fixed](bugs/unix-dial-has-no-fallback.md)). On one machine, a server with native epoll
  could not dial one without it. Abstract sockets have no permissions, like loopback ports.
- Replacing `cluster.yaml` replaces a symbolic link instead of its target, and resets the mode to
  0644. The file holds token hashes and no secret.
- A limit with a blank value is YAML null, so it is absent. An unquoted name that is a YAML integer,
  such as `0x10`, is still converted to decimal. The commands' own output reads back unchanged.
- `YamlFiles.applyOverrides` appends to a list instead of replacing it. Venue settings have no list.
- FIX ignores instrument qualifiers such as SymbolSfx(65) and Currency(15). The simulated venues
  have none, but a gateway to real venues must check them.
- `RaftCore` uses MicroRaft's internal classes, so an upgrade needs this review again. Membership
  changes, snapshot installation and the restart probe were not traced.

## Second review: threads, repeated RESERVEs and the start queue

Another model read the changes after `10cd22f`. It found no fault in the commit protocol.

| Assumption | Finding | Fix |
|---|---|---|
| Older data and peers are refused | `c0660ff` changed the hash of a UUID, which selects its shard and index key, and the hash test pinned only a text ID. On older data a resubmitted ID would run again. | Data directory and wire version 2, and a pinned UUID hash |
| `HttpRequest.timeout` bounds a request | It ends with the headers. In a test on JDK 17, a stalled body blocked a 3 s request until the test's 20 s limit. A power loss at that moment would end a gateway's config pulls, and with them token revocation. | `ClusterHttpClient` times the whole exchange |
| The last JVM option wins | With `-Xmx512m`, coordinators, gateways, `run` and `simulate` did not start on JDK 17 or 25, because the default `-Xms` was larger | A smaller heap drops the default sizes |
| The simulation drives actors as `ActorHost` does | It never called `onInputEnd`, where a leader proposes | It does now |

Confirmed:

- In Netty's source, `ManualIoEventLoop` checks its time limit after each task, and its task queue
  is unbounded. `Mailbox` supplies the bound, in messages. Disconnect events are not counted.
- A repeated RESERVE is in the models, whose sent messages stay deliverable. A new mutant that locks
  twice fails at seed 0.
- The simulation has no paced network and no input delay. A temporary patch held writes in 70% of
  the checks and made 3% of a venue's batches too late. All of 2,000 seeds passed.
- Those seeds gave the same trace hash with the trap limits at 0, on JDK 17 and 25. The setting is
  unusual, though: OpenJDK's regression test for the C2 assertion failure JDK-8383815 uses it.

No checker rule, mutant, fault duration, load or seed was relaxed. Four edits change what a run
means: a retry storm waits for the fault before it, the throttle does not count peer heartbeats,
`peak.yaml` and the scenarios that inherit its
cluster have 6 shards instead of 9, and `load --dead-nodes` skips the final reads on the named nodes.
The four rare mutants were compiled but not run.

## Third review: blocking syncs, spare followers and book queues

Another model read the changes after `643f5e7`. It found no fault in P1 to P5, and three that cost time or commits.

| Assumption | Finding | Fix |
|---|---|---|
| A disk stall causes no election | A follower in `flushBlocking` answers no heartbeat. A stall of 175 to 200 ms or more at both followers, or at the only running one, made the leader step down. `FailoverTest`'s 2 s stall passed only because its log never blocked. | The test nodes now block, which failed that test and two new ones. An append permits a blocking sync only while the other followers provide quorum contact. |
| An order at the head of a book's queue can fill | One with a limit away from the market, or too many lots, blocked the book for its whole wait of up to 30 ms. Through a second leg it could block an uncontended book too. `doomed-groups.yaml` has such legs only at quiet venues. | Only the leg that found its lots locked waits through a shortage; `ReserveQueueTest` |
| A higher term means that the inquiry was lost | A restored lock compared with term 0, so it sent two inquiries and spent its one repeat | It records the term when it sends the inquiry |

For the stall, the alternative was that a stall of the leader's own disk restarts its step-down timeout. That covers
only a shared disk. The permit's cost was not measured alone: the spare follower uses its writer thread again, and a
lane with several shards blocks only if each got a permit in the same iteration.

For the queue, the contention model gave these commit ratios on `hot-venue.yaml`, with seeds 1 to 3:

| A leg that lacks lots and never found them locked | Committed, % |
|---|---|
| Waits and blocks (before) | 98.03, 98.16, 98.19 |
| **Is refused** | 98.14, 98.16, 98.23 |
| Is refused, which counts as a timeout of the book | 98.06, 98.14, 98.25 |
| Waits without blocking | 98.07, 98.15, 98.24 |
| The same, but its timeout does not count | 96.92, 97.11, 97.23 |

Confirmed:

- In MicroRaft's `sendAppendEntriesRequest` and `FollowerState`, a delayed append keeps the backoff set, so it stays the
  only request. Its read round is never newer than its sending. `QueryState.tryAck` ignores an older round, and
  `checkIfQueryAckNeeded` then asks again, so the delay cannot confirm a stale read.
- `FileLog`'s monitor serializes the actor and the writer thread, and a failed write on either throws before any reply.
- `Voting` counts a copied vote once. `sentMs` and `leaseLeftMs` lead only to a wait or a no vote. The session layer
  drops an earlier term's RESERVE, so `TransitTimer` never mixes two leaders' clocks.
- Wire version 3 covers the new fields of RESERVE, VOTE and the append. No disk format changed.
- The default options of `coordinator`, a quiet `venue`, `gateway` and `run` start JDK 17 and 25 with no warning. With
  six invalid config paths or files, `leglock venue` printed only its own error.
- By reading only: without procfs, a sysfs block device or `taskset`, `avoidDiskInterrupts` changes nothing.

Open: the blocked follower relays no venue message and answers no client until its sync ends, as in a pause. Only the
consensus tests model that blocking. After the fixes, 3,000 simulation seeds passed.

## The archive index

Three models that wrote none of it read the changes after `6dce17a` and the archive package. They ran nothing,
and had JDK 25's sources but not JDK 17's. No dependency version changed.

| Finding | Change |
|---|---|
| **Mapped filters were verified only on opening.** The kernel may evict a page and read it again, and HotSpot continues after a failed mapped read with an arbitrary value. One cleared bit would let a stored ID trade twice. | Every 64-byte line has a check word, which each read verifies. A zeroed location line had also passed as an empty bucket. |
| The first check word missed one pair of flipped bits in every line | It folds a 128-bit product, and a test covers every pair |
| **A closed run set looked empty.** After a failed close, a queued batch could be stored as the first run, and hide the real ones. | Closing always waits for the workers, and a closed set throws |
| A suspended merge could resume on a full disk, and stop the node | It is cancelled once its remainder does not fit |
| Merge requests had no bound, and none was repeated after a lack of space | Due merges are polled each second |
| A journal could combine the truncations of a deleted run | Each is synced |

Left as it is: `a971883` and its successor both write run version 2 with different check words. That commit was
never released. A merge that fails while it deletes its inputs leaks their mappings, but the node then stops.
