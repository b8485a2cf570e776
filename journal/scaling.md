# Scaling across machines

Every figure is one run, on virtual machines joined by user-space tunnels. Variants ran on different
machines or at different times, so small differences mean nothing.
[docs/scaling.md](../docs/scaling.md) has the final figures.

## 30 machines: packets, not groups

The first run had 12 shards on 12 nodes, 12 venues and 6 generators, with 2 cores each. Offered
240,000 groups/s, it committed about 32,000 by the generators' counts (it was not audited). A
coordinator's JVM used 0.45 cores and the rest of its machine 0.9, at 62,000 TCP segments/s. A log
entry took 26 ms on average, where an idle round trip takes 3.

An event loop batches only when it is busy. Here the loops were half idle while the tunnels
saturated, so they kept sending small packets. `WritePacer` limits writes per second instead.

| Machines | Writes/s per loop | Segments/s per leader machine | Committed/s | p50 ms |
|---|---|---|---|---|
| 2 cores | Unlimited | 62,000 | 32,000 | |
| 2 cores | 3,000 | 27,000 | 108,000 | 135 |
| 4 cores, 150,000 offered | Unlimited | 64,000 | 136,000 | 68 |
| 4 cores, 150,000 offered | 5,000 | 35,000 | 141,000 | 72 |

The second row's build also had the new archive index. Pacing gains little once there are cores for
the packets, and it spends lease time, so it is off by default. Fewer and larger shards did not help
on 2 cores: 5 shards on 15 nodes committed 61,000 of 150,000 groups/s, because all venue traffic met
at five machines.

## The log delay limit took distance for overload

Even early in the warm-up, 15% of the groups were refused. The suspect was the fixed limit of 20 ms,
since a command waits for up to two replication round trips.

| Limit | Result |
|---|---|
| 20 ms | 15% refused at 15,000 groups/s on 30 machines |
| 10 times the fastest entry of the last 5 to 10 s | 10% refused at 1,000 groups/s on nine one-core machines. The fastest entry is near 2 ms, so the limit hardly moved. |
| 30 times the leadership's fastest entry, within 20 to 80 ms | None refused at 50,000 groups/s on 30 larger machines. At 100 machines, 404 of 7.0 million refusals. |

The last row's build also replicates sooner and touches its heap at start, so the limit's own gain
is unknown. Only that build counts this cause (`refused_for_log_delay`); it should have come first.

## 100 and 300 machines: the lease

Votes took longer with the fan-out, and refusals rose to 38% and 65% with idle cores. Log delay
explains 0.2% of them at most, and the sessions had 3.5 times the needed capacity. That leaves
`ConcurrencyLimit`. It shrinks whenever over 5% of an interval's votes are late, which on this
network happens at any load. One unaudited 30-machine run without TLS stayed at 46% committed with
under 1% aborted, and already refused a third of 27,000 groups/s.

Simulation later confirmed this, and [the limit was replaced](admission-pacing.md).

That curve was 49,500, 141,000, 289,000 and 442,000 groups/s, at 5,000 offered per machine.

## Where the lease goes

With the refusals gone, aborts remained. Each leader talks to each venue, and a vote can wait only a
fraction of the lease, so packets per machine grow with the cluster. From the injected latency alone,
without hedging, an overhead of 10 ms makes 2.6% of the groups miss their lease, 20 ms 11% and 28 ms 36%.

The runs of this section used the generators' counts and were not audited. Leaders and venues had 4
cores, a leader had 25,000 to 30,000 groups/s, and a venue 80,000 to 110,000.

| Machines | Change | Aborted before | After |
|---|---|---|---|
| 30 | With 10 ms rounds, a lease starts in the round that writes its RESERVEs (`Network.isWriteDue`) | 14.0% | 7.5% |
| 30 | Young generations of 2 and 3 GiB in place of 256 MiB, on other machines | 8.2% | 4.0% |
| 100 | Venues do not pace: 28,000 writes/s each in place of 4,600 | 22% | 43% |
| 100 | 45 shards with one replica: venues hold votes for 10 ms in place of 6 | 45% | 37% |
| 24 | Venues on one thread in place of two | 5.6% | 11.5% |
| 24 | A plain disk in place of one that can emulate power loss | 6.7% | 5.6% |

The percentages are of the admitted groups. In the first row the old concurrency limit refused 9%
after the change and none before, which flatters it.

One commit made four changes, and none has a figure of its own. `WriteQueue` spaces a venue's writes
evenly, client links wait up to 25 ms, a round gets its own short poll, and heartbeats wait for a round.

Temporary histograms then timed each stage, as mean / p99 in ms, with 10 ms pacing:

| Stage | 11 shards, 10 venues | 60 shards, 6 venues: the three with 4 cores | The three with 8 cores |
|---|---|---|---|
| Lease start to socket write | 1.0 / 3.0 | | |
| Network round trip, by UDP | 3.0 / 7.2 | 3.6 / 10.0 (all six) | |
| To the venue's engine thread | 0.4 / 1.9 | 0.5 to 3.0 / 4 to 24 | 0.2 to 0.9 / 1 to 5 |
| Wait for the ledger | 0.9 / 4.1 | 0.8 to 3.2 / 3 to 12 | 0.5 to 1.7 / 2 to 7 |
| Longest wait for the venue's write | 9.4 / 10.7 | 9.2 / 11 to 14 | 9.3 / 10 to 11 |
| To the leader's lane | 0.6 / 3.5 | | |
| Aborted | 5.6% | 16% (all six) | |

A leader with 42 lightly loaded venues aborted only 8%, so the fan-in at a busy venue is what hurts.
A machine that reports 2.4 of its 4 cores busy is charged about 3.5 by its host, which also runs its
virtual devices. The stalls are probably that host's CPU quota. The final curve therefore uses 6 cores.

Wrong guesses:

- **Idle cores wake slowly, so keep them spinning.** With an idle-priority spin loop on each core,
  30 machines committed 39% in place of 89% (both audited).
- **BBR paces the sparse links.** The lowest pacing rate of any busy link was 495 Mbit/s.
- **Locked liquidity delays votes.** About 3% of the RESERVEs waited, at 6% aborted and at 37% alike.

Relays between shards and venues would bound the packets, but a hop costs 3 ms of round trip here,
plus its own batching, to save a mean wait of 5 ms. They were not built. Nor was one connection per
pair of machines for all lanes of a node, which would divide a venue's fan-in by the lane count.

### The result

With 6-core leaders and venues, plain disks, large young generations, `WriteQueue`, hedged RESERVEs
and the rest of commit `37e3894`, 100 machines aborted 11% in place of 22%, and 300 committed
1,519,000 groups/s. Those changes were not measured one at a time. A second run offered 5% less, in
the expectation of a higher commit ratio. The ratio stayed at 77 to 78%, so the aborts there depend on
the fan-in more than on the load. No higher load was tried.

One of the two hot venue runs has no audit. The next run deleted the hot venue's ledger while its
sender was still reading it.

## 3,000 clients

The first audited run committed 94.4% of 15,000 groups/s, and the log delay limit refused 2.6%. With
the start queue, the sockets thread and hedged RESERVEs together it committed 99.1%. The first run
also showed that no client sent enough groups to start a probe, so the clients' probes are now staggered.

## 1,000 machines

Two changes came from reading the code beforehand, so neither has a figure of its own:

- Each coordinator node runs a client for its gateway, which dialed every seed and every replica:
  960 connections per node with 480 nodes. It now dials five seeds and one shard.
- A leader sent up to 1,000 logons a second. Above 50 shards or venues it now sends 250.

The expected storm of TLS handshakes did not stop the cluster from forming, with the venues started
over 15 s and the default 500 and 700 ms socket timeouts. `leglock.extraLinkTimeoutMs` was added for
that case, never used, and removed. The one-core machines ran with the C1 compiler only.

38 machines came up after the start command, so the load had to be repeated. The machine budget then
ran out just before the audit. Six machines were destroyed only after the load had ended, because
each fault took up to 28 s to apply at this size. Wait for `cluster status --wait` before any load.

### The audited run

The second attempt used 280 shards and 130 venues, which halves the links, and was rehearsed on 30
machines with its audit. Starting the machines took 10 minutes, longer than everything else. The
servers needed no change, but the procedure failed three times:

- `--start-at` was 6 s ahead, and 6 of 30 generators missed it. A second load, which one generator
  missed, then overlapped the first for 50 s. That is the period with 44,000 groups/s, in which 45% of
  the groups aborted or were refused. Both loads are in the audit, whose count equals the generators' sum.
- Applying the partition took 31 s, so only its start fell within the load.
- The first audit failed. A checker refused a duplicate sender, probably left by the overlap,
  and cut streams then stopped every checker. The data was unchanged, and the repeat took under a minute.

The rehearsal's preparation found that `load` would wait two minutes for final reads from a destroyed
node, and then fail. It now has `--dead-nodes`.

## The acceptance run

The first layout had 42 cores: 3 coordinator nodes, and ten cold venues per 4-core machine. It
committed about 68,000 groups/s (not audited). The venue machines were saturated during the warm-up,
and each coordinator machine handled 98,000 segments/s. With 102 cores it committed 80,000. A likely
further limit is the hot venue's budget: on this network many CONFIRMs arrive after the TTL, and each
inquiry costs a third message.

**P3 failed for 310 groups**; [full-restart](full-restart.md) has the causes and changes. All five examples were open at the power loss
of every server.

- Three were at the hot venue, and may be an error of the fault record. The power loss left NUL
  bytes in a text log, so the restart script skipped its wait for `/ready`, and recorded that venue
  and two coordinator nodes as back when they only listened.
- Two are real, 1.1 and 1.3 s late. Restarted venues need a ballot of the shard and all venues.
  Meanwhile the two coordinator nodes whose counters were read had 4 and 5 leader timeouts, and one
  answered 40,411 PREPAREs for 2,124 inherited decisions. Which of these caused the delay is unknown.

After that outage the generator fell 21 s behind, with over two busy cores while the coordinator
nodes were mostly idle. It was not profiled.

## The first release's figures

Commit `37e3894`, with write pacing, large heaps and JDK 25. The full tables, the 1,000-machine run, operations under
load and the cost of TLS are in `docs/scaling.md` of commit `a92b405`.
