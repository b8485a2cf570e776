# The scaling curve on the batch path

**The question for separate machines.** With no hot venue, how does the rate grow from 3 coordinator machines to 6 and 12, and is the limit
the leaders, the gateways or the fan-in at the venues? One machine cannot answer it: 150,000 groups/s already fill its 32 cores.

## eede9e56

`experiments/scaling/run-size`, for 12 s after 30 s of warm-up, with TLS and no faults. Coordinators have 8 cores, the 40 venues share ten hosts of 8 cores, and
6, 10 or 16 gateways and 8 load hosts have 4 each. The load has 8 or 16 batching clients. The idle round trip is 2 ms, through tunnels that use the hosts' own cores.
These are all the runs, once each, and **every audit passed.** The skeleton has one shard for each node, and no TLS or audit.

| Nodes, shards | Offered | Committed; p50 / p99 in ms | Commits a second | Skeleton |
|---|---|---|---|---|
| 3, 6 | 150,000 | 89.7%; 131 / 206 | 135,000 | 99.6%; 81 / 120 |
| 6, 12 | 300,000 | 76.8%; 158 / 667 | 230,000 | 96.9%; 88 / 222 |
| 12, 24 | 600,000 | 58.6%; 127 / 525 | 352,000 | 43%; 91 / 250 |
| 12, 24 | 1,000,000 | 26.3%; 181 / 980 | 263,000 | Not run |

| Mean, ms | Limit | 3 nodes | 6 | 12 | 12, at 1,000,000 |
|---|---|---|---|---|---|
| Client to gateway to leader, and back | 4.4 | 19.9 | 21.2 | 44.7 | 33.6 |
| Admission queue | 0 | 0.6 | 15.0 | 1.8 | 49.5 |
| Three log entries | 8.1 | 45.6 | 61.3 | 31.8 | 56.5 |
| Venues: network and batching | 4.4 | 30.6 | 40.5 | 28.1 | 41.3 |
| Venues: injected delay | 24 | 24.7 | 24.1 | 23.9 | 22.8 |
| Venues: engines and syncs | 1 | 4.1 | 6.0 | 10.3 | 14.1 |
| The archive's sync | 0 | 8.3 | 10.9 | 8.9 | 11.0 |
| **Sum** | **42** | **134** | **179** | **150** | **229** |

| Cores of 8 | 3 nodes | 6 | 12 | 12, at 1,000,000 |
|---|---|---|---|---|
| A coordinator host: computing; kernel and interrupts | 2.0; 2.3 | 2.2; 2.3 | 1.7; 2.4 | 2.4; 2.2 |
| A venue host: computing; kernel and interrupts | 0.9; 1.1 | 1.3; 1.6 | 2.2; 2.5 | 2.5; 2.3 |
| The busiest lane: running; waiting for a core | 0.61; 0.21 | 0.62; 0.23 | 0.61; 0.23 | 0.79; 0.10 |
| The most steal on a venue host | 2.0 | 1.0 | 4.2 | 1.9 |

**No point reaches 99%, and 1,000,000 groups/s is far off.** Four times the machines commit 2.6 times as many groups, which is 65% of linear.

- **The limit is the packets of a host.** A coordinator host spends 2.2 to 2.4 cores in the kernel at every rate, of which the node's own system calls are 0.7. The rest is the tunnel.
  A round trip under load takes 10 to 20 ms, not 2, so the leases expire. No lane is full.
- **With 12 nodes the venue hosts reach the same ceiling,** and the skeleton falls to 43%. Each venue exchanges packets with every node, so this is the fan-in.
  It is a packet rate and not a venue's thread: no venue's thread ran for over 0.5 of a core. Four venues shared each tunnel, where a real venue has its own host.
- **The aborts met the hosts with steal.** At 600,000, 43% of the groups that used the host with 4.2 stolen cores aborted.

## Spacing writes further

The guess was that fewer packets would shorten the tunnel's queue. `full-size` ran without faults on three nodes, with six gateways and the hot venue alone on its host, at d8fbaa36.
The rule changed every 4 s within a run, and both audits passed. A cell is percent committed; the medians of each 100 ms step's p50 and p99 in ms.

| Spacing of small writes | First run, 60 s | Second run, 80 s |
|---|---|---|
| Half a round trip, the rule then | 88.5; 133 / 187 | 85.7; 138 / 273 |
| **A whole round trip** | **95.5; 123 / 174** | **87.9; 123 / 203** |
| 3 ms | 90.6; 141 / 230 | |
| Half, and only writes of 59 KB leave at once | 90.3; 135 / 185 | |
| A whole one, and 59 KB | 89.9; 130 / 185 | |
| 6 ms between gateways and lanes; otherwise half | | 79.4; 136 / 207 |
| The same; otherwise a whole one | | 73.2; 130 / 343 |
| The same; otherwise a quarter | | 77.8; 152 / 409 |

The skeleton with 3,000 clients then committed 86.5%, at 105 / 183 ms. A whole round trip was best in both runs, by 10 to 15 ms at p50. The ratios move by more than that with the hosts' steal.

| TCP segments a second at one node: out; in | Nodes | Gateways | Venues |
|---|---|---|---|
| Leglock | 2,700; 2,600 | 10,600; 12,400 | 12,500; 12,300 |
| Skeleton | 2,600; 2,600 | 2,400; 4,800 | 13,200; 20,600 |

Both reach 46,000 to 53,000. Leglock spends three times as many on its gateways: two threads of each talk to two leaders, and each gateway reads every outcome for its streams, 31 MB/s from one node.

## The brief's shape on 100 machines

**The question for separate machines.** With each venue on its own host, no tunnel is shared by several venues. Does `full-size` then come within 3 points of the skeleton, through its faults?

**No.** 2c64025f ran for 30 s on three nodes and the hot venue with 8 cores each, 39 venues with 2, six gateways with 4, and 51 load hosts with 2. These are all six runs, in order.
**Every audit passed,** and the 3,000 clients connected in 1.7 to 2.6 s. The skeleton has no faults, TLS or audit, and its figures are those of the median client host.

| Run | Committed; outside the faults | p50 / p99, ms | Stolen cores: all hosts; the worst node | Stream delay at p99, ms |
|---|---|---|---|---|
| **6 shards on 6 lanes, the default** | **36.8%;** 27.7% | 178 / 1,062 | 35; 2.4 | 2,578 |
| Skeleton | 92.7% | 108 / 1,459 | | |
| 3 shards on 3 lanes | 64.5%; 71.7% | 138 / 1,139 | 29; 0.8 | 11,215 |
| Skeleton | 88.3% | 111 / 1,972 | | |
| **The default** | **32.4%;** 37.0% | 203 / 1,139 | 34; 3.4 | 7,664 |
| 6 shards on 3 lanes | 25.8%; 30.0% | 196 / 1,015 | 38; 3.3 | 922 |

| Mean, ms | Limit | Default, first | 3 shards | Default, second |
|---|---|---|---|---|
| Client to gateway to leader, and back | 4.4 | 76.9 | 97.8 | 87.2 |
| Admission queue | 0 | 31.3 | 11.8 | 60.5 |
| Three log entries | 8.1 | 49.2 | 31.4 | 66.9 |
| Venues: network and batching | 4.4 | 39.1 | 26.5 | 43.8 |
| Venues: injected delay, engines and syncs | 23 | 31.1 | 27.8 | 27.9 |
| The archive's sync | 0 | 13.2 | 7.3 | 13.8 |
| **Sum** | **40** | **241** | **202** | **300** |

A node's host computed on 1.1 to 3.2 cores, spent 1.3 to 2.1 in the kernel, and had 1.1 to 3.1 idle.

- **The commit ratio follows the steal on the nodes' hosts,** so these runs do not rank the layouts. The one run with quiet nodes committed twice as much, and there the busiest lane ran for 0.82 of a core.
- **Refusals exceed the aborts,** and the skeleton refuses nothing. With six shards `VENUE_SLOW` is the first cause that the leaders count, although the venues' hosts were idle.
  A slow node probably makes its venues look slow. That was not tested.
- **One gateway's host lost 2 of its 4 cores** in the first three runs. That probably explains the streams' delay, and the skeleton's p99. Clients do not leave a gateway that is only slow.

The largest run, with a lost zone, was conditional on this one, and has not been made.

## Are the refusals the loss?

**The question for separate machines.** Do the leaders' refusals cause the loss on 100 machines, or only report it? And do six nodes, with one shard each, commit more than three?

**They mostly report it, and six nodes commit far more.** The 86 machines were six nodes and the hot venue with 8 cores each, 39 venues with 2, six gateways with 4, and 32 load hosts with 2.
The build was 7b80475f or shortly before. First `full-size` ran without faults for 60 s, and a temporary switch changed the rules every 4 s. A cell is percent committed; aborted; refused,
in three or four periods. Periods of one rule differ by up to 40 points on three nodes, so only the columns' difference is certain. Every audit passed.

| Rule | 3 nodes, 6 shards | 6 nodes, 6 shards on 3 lanes | 3 nodes, 3 shards |
|---|---|---|---|
| The product's | 34; 19; 50 | 88; 9; 3 | 48; 9; 44 |
| No `VENUE_SLOW` | 54; 33; 11 | 86; 10; 3 | 45; 11; 43 |
| No rate limit or shedding | 55; 28; 17 | 86; 13; 1 | 50; 33; 7 |
| Neither | 54; 38; 10 | 90; 10; 0 | 55; 35; 11 |
| 15 ms more between the writes of clients and gateways | 43; 27; 28 | 87; 11; 3 | 51; 7; 55 |
| The whole run: committed; p50 / p99 in ms | 47.2; 245 / 878 | 87.4; 130 / 476 | 49.7; 217 / 1,065 |
| Stolen cores of each node's 8 | 1.7 to 4.2 | 0.4 to 1.9 | 1.7 to 4.8 |
| One log entry, mean ms | 32 | 10 | 20 |

Then, with the faults, the default six shards and 30 s: six nodes committed **81.8%** at 166 / 813 ms, and three nodes **32.3%** at 247 / 1,031 ms. Both audits passed.
The skeleton on three nodes committed 72%, with 4.2 cores stolen from one of them. Its run on six is void, because its hosts did not start together. Two more runs did not start, through errors in our switch and our script.

- **Three of these hosts cannot carry 150,000 groups/s.** Each replicates every group, and leads a third. Six nodes halve both.
- **A slow node does make its venues look slow.** `VENUE_SLOW` is the first cause of refusals with six shards on three nodes, while the venues' hosts are idle. Without it, aborts replace about half of those refusals.
  The rest may be a gain of up to 20 points on a saturated node, and is none in the other two layouts. We kept the rule, which spares the other venues' liquidity when one really is slow.
- **Three shards are no better.** A leader takes 20 to 25 µs for each group on these hosts, so 50,000 groups/s fill its thread, and the gateways shed. The default stays at six. The earlier 64.5% was a run with quiet hosts.
- **Not changed:** a client still stays with a gateway that is only slow.

## The final runs

**The question for separate machines.** On 100 machines, what do 3, 6 and 9 nodes commit of `full-size`, beside the skeleton? And does its audit hold on 500, through the loss of a zone?

### 100 machines

01c4cf0c ran `full-size` for 30 s with the default shards and lanes. The nodes and the hot venue had 8 cores each, 39 venues 2, nine gateways 4, and 42 load hosts 2. With fewer than nine nodes, the other hosts were idle.
The skeleton followed each run on the same hosts, with one shard for each node and no faults, TLS or audit. Its figures are those of the median client host. These are all the runs, in order, and **every audit passed.**

| Nodes, shards | Committed; outside the faults | p50 / p99, ms | Longest failover, ms | Stolen cores: the worst node; the hot venue | Skeleton |
|---|---|---|---|---|---|
| 6, 6 | 83.3%; 87.3% | 100 / 464 | 609 | 3.7; 0.4 | 96.4%; 77 / 168 |
| 9, 9 | **95.1%;** 94.1% | 96 / 333 | 244 | 0.8; 1.1 | 94.2%; 88 / 275 |
| 3, 6 | 79.0%; 81.2% | 123 / 635 | 440 | 0.3; 0.7 | 88.5%; 84 / 247 |
| 6, 6 | 65.8%; 62.8% | 97 / 296 | 241 | 1.1; 2.5 | 87.8%; 95 / 228 |
| 9, 9 | 67.9%; 68.2% | 104 / 380 | 339 | 2.8; 2.4 | 92.4%; 87 / 210 |

**One run of five came within 3 points of the skeleton, and none reached 99%.** The hosts' steal moves the ratio more than the node count does.

- **Three quiet nodes commit 79%,** where three with 3 to 4 stolen cores committed 32%. So "cannot carry" above was partly the hosts. Quiet, they still refuse 7%, and nine nodes 0.1%.
- **The two worst runs lost at the hot venue.** Its engine's thread computed for 0.7 of a core in every run. With 2.4 cores stolen from its host, it fell behind: a vote waited 11 to 13 ms for the engine and the sync,
  instead of 5, and `VENUE_CONGESTED` was the first cause of refusals. More nodes cannot help there. The skeleton's venue does far less work.

### 450 machines, with a lost zone

The same build ran `experiments/scaling/lost-zone.yaml` once, for 60 s, with nine nodes and so with C8 in the zone too. The servers' hosts had the sizes above, and were others. The 3,000 clients ran on
380 hosts with one core and, for the busiest accounts, 12 with two. The budget did not allow 500 with a margin, so 1,000 machines were not run. The zone's processes got SIGKILL, and their hosts stayed up.

**The audit of 11,249,522 groups passed.** The clients connected in 2.6 s. It committed 78.9%, at 108 / 423 ms: 85.2% before the zone was lost, and 47.4% in the 10 s without its three nodes, three gateways and 13 venues.
Every shard committed again 0.56 s after that loss. The earlier kill of C3 cost **2.3 s,** probably because C4, one of the two replicas left, had 4.8 of its 8 cores stolen. No skeleton ran at this size.

### Where the time goes

The limit counts the idle round trip for each hop, 0.5 ms for each sync, and the injected delay. It was 38 to 45 ms.

| Mean, ms | Limit | 3 nodes | 6, first | 6, second | 9, first | 9, second | 450 machines |
|---|---|---|---|---|---|---|---|
| Client to gateway to leader, and back | 4 to 6 | 35.5 | 30.4 | 23.5 | 45.2 | 32.9 | 29.2 |
| Admission queue | 0 | 13.8 | 5.5 | 5.3 | 1.5 | 7.1 | 4.2 |
| Three log entries | 8 to 10 | 28.7 | 31.2 | 17.4 | 17.3 | 20.9 | 38.9 |
| Venues: network and batching | 4 to 6 | 28.7 | 20.8 | 20.1 | 17.0 | 21.3 | 22.6 |
| Venues: injected delay | 22 | 22.4 | 22.3 | 21.7 | 22.6 | 21.9 | 22.1 |
| Venues: engines and syncs | 1 | 8.4 | 7.2 | 15.2 | 7.5 | 13.7 | 4.4 |
| The archive's sync | 0 | 5.7 | 5.3 | 3.4 | 3.2 | 4.1 | 6.7 |
| **Sum** | **38 to 45** | **143** | **123** | **107** | **114** | **122** | **128** |

| A node's host, mean cores of 8 | 3 nodes | 6, first | 6, second | 9, first | 9, second | 450 machines |
|---|---|---|---|---|---|---|
| Computing | 2.3 | 1.2 | 1.3 | 1.1 | 1.0 | 1.0 |
| Kernel and interrupts | 2.2 | 1.9 | 2.1 | 2.1 | 2.0 | 1.8 |
| Waiting for the disk | 0.7 | 0.6 | 0.6 | 0.7 | 0.6 | 0.6 |
| Stolen | 0.2 | 1.2 | 0.4 | 0.4 | 0.9 | 1.6 |
| Idle | 2.5 | 2.9 | 3.4 | 3.5 | 3.3 | 3.0 |

**What stands in the way** of twice the limit is the network under load: each hop takes several times its idle 2 ms, and a node's host spends two cores in the kernel at every size.
In the quiet run, the largest share was the path through the gateways, whose hosts each handled 85,000 to 138,000 TCP segments a second. Those counts include the tunnel's own segments.
The curve above 150,000 groups/s was not measured again.
