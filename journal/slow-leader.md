# Handing over from a slow leader

## Problem

A leader that is slightly short of CPU [loses a third of its goodput](levers.md#open-a-leader-that-is-slightly-short-of-cpu),
and one that is low on disk space refuses every group. Both kept leading beside healthy followers.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Hand over above a fixed delay | When all machines are slow, the leadership circulates |
| Use the commit ratio or the log delay | Venues and followers cause those too, and a follower has no figure to compare |
| Compare with the best follower | A follower has less work, so under overload it always looks better |
| Compare with every fit follower, and let a former leader keep reporting its delay | After one handover that gains nothing, the successor is no longer the only slow replica |

One number on every message holds the delay. Its largest value means unfit, which replaced the `DeferLeadership`
message and its expiry timer.

The thread's part is the mean lateness of the lane's tick, which the failure timeout already used. The disk's part
rises by 0.5 ms a tick and falls at once, since a mean would turn repeated 150 ms stalls into a handover. It counts a
quarter, because two followers commit without the leader's disk. The margin of 3 ms, that quarter and the hold times
are estimates and were not tuned.

## Result

One run of real processes on a busy machine, with one shard and 1,000 groups/s over TCP and TLS. The preferred node had
in turn a full disk, 40 ms more per fsync, and a 30 ms pause every 50 ms, for 4 s each. Then all three nodes had 20 ms
more per fsync for 5 s. The run counted six handovers, as one departure and one return for each of the first three
faults would give, and no other election. The checker passed. The full disk refused 991 groups, in the second before
its handover.

Not measured: peak load, and whether a leader that is only slightly short of CPU reaches the margin. Under an overload
of all nodes, each shard can still move once without gain, and then once back.
