# What limits the cluster under faults, and at scale

[Performance](../docs/performance.md) and [scaling](../docs/scaling.md) have the figures of commit `1518c97d`. We chose the twelve
quietest of 22 hosts. During the runs their worst had 0.8 to 3.3 cores of steal, and the larger runs below took place at the same time.

| Row | What limited it |
|---|---|
| `peak-faults`: 91.8, 97.0, 90.7% | Steal, more than the faults. 2.7 to 7.7% of the groups missed their lease, mostly in seconds with no failover. Network and batching add 8 to 14 ms to a vote, so a stall of about 20 ms anywhere uses the rest of the lease. |
| The survivors of a failover | The kill cost at most 11% of one second, and the leaderships returned in two handovers that the commit ratio of whole seconds does not show. In the third run, a survivor had 3.3 cores of steal, and 30 to 51% committed for 4 s from the pause on. So four shards fit one quiet machine, but not a slow one. |
| 300,000 groups/s: 74.7% | The hot venue's engine, at 0.85 cores, and [what remains of the oscillation](overload-oscillation.md) |
| 600,000 offered: 187,000/s | The sessions allow 205,000. Only 1.8% of the groups locked liquidity and missed their lease. |
| `deadline-race`: 76.7% | Two hosts with over 2.5 cores of steal. Its last ten seconds committed 88%. A pause beyond about 25 ms aborts every group that is voting. |
| `retry-storm`: 63.4% | Five hosts with over 2 cores of steal: it committed 79% before the storm. An earlier run on the same hosts, without the admission change, committed 98.0%. |
| `hot-venue`: 91.5 to 91.9% | The length of a lock. `8d38d42` alternately committed 88.3% on a busy host, then 94.4 and 93.5%, at a p50 of 49 ms against our 57. That is the [cost of longer write rounds](packet-rate.md#the-cost-on-one-machine). |
| Failover: 132 to 147 ms | [The kernel closes a killed process's sockets after 28 to 42 ms](failover.md), and the first group then needs its usual 60 ms. |
| All coordinators restart: 9 to 10 s | They are ready after 3.3 s. The rest is [compilation](start-up.md). |

## One slow host

Real-time processes took a third of each core of one coordinator machine, in bursts of 2 to 18 ms. At peak, the commit ratio fell from
about 94% to 80%, and admission refused 9% of the groups, nearly all as `SHARD_CONGESTED`. **No [handover](slow-leader.md) started,** because that needs
a whole second in which the leader is 3 ms slower than both followers, and one of those had 2.2 cores of steal. A second run with handover
disabled committed 70%, on worse hosts. So handover does not help here, and whether an earlier one would is unknown.

## 30 and 100 machines

The hosts were not chosen, and some had 3 to 5 cores of steal. A group needs a leader, a follower and up to six venues, so it often meets one
of those. The skeleton lost 17 to 24% of its leases, and Leglock 17 to 37%. Slow leaders refused another 8 to 15%, which is most of the gap on 30 machines.

**Packets did not limit 100 machines, so no aggregating tier was built.** Network and batching added 14.0 ms to a committed group's vote with 45 leaders, and
14.2 to 15.2 ms with nine nodes. A venue's machine sent 41,000 segments/s, and half of its four cores were idle.

## 300 machines with power loss: P3 failed

The cluster had 180 nodes, 90 shards and 114 venues on one-core machines, and was offered 12,000 groups/s. Twenty machines lost power, and ten
nodes were destroyed later. It committed 64%, and many cores were saturated.

**The audit failed with 151 late locks.** It excuses 10 s of a restart, and these took 14 to 28 s. One venue listened 13.4 s after `cluster up`, and
ended its locks 7 s later. A second audit of the same data, which excused 30 s, found no violation. That identifies the cause, and is not a pass.

We then shortened [the start](start-up.md) and [the reconnection](handshakes.md). With that cluster's config on one local core, a venue listens after
2.5 s instead of 5.4, and has answered 293 peers after 2.4 s instead of 3 to 4.3.

The run was not repeated at that size. Commit `40732b5b` ran on 120 such machines, with the same load for each and the same power loss, and passed with the default
limits. That test is weaker, because each process has 116 peers and not 293. Its restarts took 5 to 10.5 s, so 300 one-core machines would probably still fail.
In both runs, a readiness probe that opened four TLS connections a second shared the restarting process's core.
