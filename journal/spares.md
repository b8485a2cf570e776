# Replacing a dead node by a spare

## The problem

A dead node left its shards one failure from a stall until an operator ran `node replace`, which then failed if the second
failure came first. An idle node was never used.

## Options

The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who decides | The config log's leader commits a revision. Trading does not depend on it, and the moves are the existing ones. | Each shard for itself: the placement would have two sources. |
| What the dead node becomes | A spare, in the same revision. It needs no second change when it returns, and a silent spare is never chosen. | Drained: that revokes its token, so a partition would cost a node for good. |
| How silence is measured | Consecutive unanswered polls, one a second | The time since the last reply: after a pause of the leader, every node would look dead. |
| One broken link | Every node that shares a shard with it must report it as silent too. | The leader's view alone, which would copy shards because of its own link. |
| Several silent nodes | No replacement | One after another: the loss of a zone would take every spare, and move shards during an outage. |
| Which spare | A running one with which no shard shares more hosts or zones, of the same zone if possible | Any: the next loss of a zone could then stop a shard. |

## Results

In the seeded cluster of `SpareTest`, with empty archives, no replacement has begun 59 s after the loss of any of three nodes, the
leader included, and every move is finished after 65 s.

## Limits

A spare first voted only once it had the whole archive; [that wait is gone](archive-copy.md). Two nodes that die within one
timeout need an operator. `cluster status` had judged the shards by the operator's own `cluster.yaml`, which no command updates
for a replacement. With spares it now fetches a later revision.
