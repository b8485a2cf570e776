# Leading from the replica with the best paths

## Problem

A leader that could not reach the hot venue, any venue or the clients, or whose network added 25 ms, kept its shard. Two thirds of
the groups committed for as long as that lasted. `Health` knew only the thread and the disk.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Move when the leader's commit ratio falls | A dead venue lowers it everywhere, and a follower has no figure to compare |
| Every replica probes all the time, and `Health` carries one number | Wakes each idle venue 20 times a second for each lane of each node. One number cannot say that two replicas lack different venues. |
| Followers forward venue traffic for good | Two more hops inside the lease, and no help against a slow network |
| On a symptom, all replicas probe the same targets for 350 ms, and the leader compares path by path | Nothing while idle. A fault of the target cancels out. |

For a gateway that cannot reach its leader, a follower could have forwarded each request. It would then have to translate start deadlines between
two clocks, and decide what "started nothing" means after its own timeout. A tunnel carries the Hello end to end instead, so neither rule has a second copy.
Messages between nodes can be duplicated and outlive a restart, which those of a connection cannot. So the leader names each tunnel at random, and drops repeated sequence numbers.

## Results

In the deterministic simulation (`LeaderPathTest`), every group from 1 s after the fault commits within 60 ms. That holds for one venue, all venues,
one gateway and all gateways, in each direction, and for 25 ms to one venue, to the peers or to everything. Each costs at most one election. A venue that pauses or
restarts, or a fault at every replica, costs none.

The runs of real processes below are all that were made. **None was quiet:** the hosts had 2 to 9 cores of steal, and the control committed 69%. They show
what moved and when, and no commit ratio. Every audit passed. "Gap" is the longest time without a commit on a shard.

| `small.yaml`, one run each | Gap before | Gap after | Moves for paths |
|---|---|---|---|
| Cut from the hot venue | 4.4 s | 0.16 s | 1 |
| Cut from all venues, outbound | 12.7 s | 0.57 s | 1 |
| Cut from the gateways | 13.0 s | 0.39 s | 1, after 23,800 tunnelled requests |
| 25 ms each way | Not run | None. A third of the groups committed for 0.8 s, and then two thirds for 2 s. | 1 |
| No fault | | None | 0, and 5 others |

The earlier build's three runs committed under 1% even before the fault, so its gaps are only indicative. Three runs at 1,000 to 2,000 groups/s on a development machine at a load average of 56 to 70 had
1 (hot venue), 1 (gateways) and 2 (25 ms) moves for paths.

## Wrong guesses

**Minimum round trips would hide overload.** They hide jitter, but not a standing queue, and only the leader has one. With 6 cores of steal,
`full-size` committed 23% and moved shards 26 times for their paths. Two runs at 40,000 and 80,000 groups/s on 3 and 4 cores moved 6 and 3 times. The runs did not
record which path was blamed, so each candidate was closed, and their gains are not known apart:

- A lane that was 5 ms late in the last 3 s ignores delays, and needs three surveys for a broken path.
- So does a leader whose predecessor has just left for its paths.
- A delay to a gateway counts only against a follower.
- An unused tunnel still got one Hello after 4 s, which made it look lasting.

Admission's rule that nothing moves in the first 3 s of an overload came at the same time. Afterwards, two runs at 40,000 groups/s on 15 and 3 shared cores
committed 43 and 2%, and moved nothing for paths. The second still had three other handovers. `full-size` was not run again.
The price is that a slow network moves nothing while its host is overloaded. One more run with 25 ms, at 2,000 groups/s and a load average of 54, moved once, but committed
only 30 to 72% for 4.5 s. It did not record whether the move was late.

**The operator would still see the fault.** The leader reported a silent venue after 2 s, and now leaves after 0.5 s. The former leader now keeps the gauge up.

**A handover starts when its drain ends.** A target that was not ready at that instant, after one reordered message, cost the whole 350 ms timeout.

## Failover under load

Only two things changed. The placement spreads a node's shards over the survivors, and an ineligible replica, such as one that is warming up, campaigns last. Neither was timed.
A shorter failure timeout was not tried: 25 ms less would save 8 ms of the cluster's traffic for each pause, out of the 600 that 1% allows, and would turn more
pauses into elections. The one `full-size` run was overloaded throughout, so the cost of a crash, a pause and a return at that size is still unmeasured.
