# A refusal of an ID that had traded

## Problem

Commit a group, pause a node for 3 s and resubmit the group to it: the answer was REFUSED. Without a quorum,
`submit` exited with 1, as for an abort. A trader who lost the first answer would hedge again. The checker excused
every such refusal during any fault. Four paths refused without knowing the ID:

- A gateway without a config lease, or at its quota, refused before it asked a shard.
- A lane without a lease, and a replica that had not caught up, redirected until the client reported `NO_QUORUM`.
- A deposed leader searched an archive that lacked its successor's groups.
- After a cold start, a leader refused groups whose venues it had not verified.

## Options

They were compared on paper.

| Option | Result |
|---|---|
| Call every refusal without a lookup UNKNOWN | Simple, but a first submission to a cluster without a quorum could no longer be told that it started nothing. |
| A new status for such refusals | Every program that switches on the status would break. |
| Return the outcome without a lease | A revoked token could read fills from a partitioned node for ever. |
| Trust any leader's archive | A leader that was paused for less than the lease still has a lease, and may be deposed. |
| **A `lookedUp` flag, set only after a ReadIndex round; UNKNOWN where the node has the outcome** | Chosen. The gateways also wait for the lease, within the start timeout. |

Each refusal by a leader now takes one round of heartbeats longer, which all waiting refusals share. Its cost under
overload was not measured. A token that is revoked, and still listed by a node without a lease, can learn whether
an ID of its accounts has an outcome, and nothing else.

## Two of three nodes restart

A restarted replica that won the election counted as a cold start, although the third node had never stopped. With a
venue down, absent IDs then read UNKNOWN until it returned. A probe reply now says whether its sender is past its own
cold start.

| Option | Result |
|---|---|
| Set no bounds if such a voter answered | Loses a detection that existed: two old disks, and a third replica that lagged. |
| Log the bounds with a flag | Every later leader keeps the detection. It needs a new entry and snapshot format. |
| **Keep the bounds in memory, and let NOT_FOUND stop waiting for them after 300 ms** | Chosen. This leader detects what it did before. The next one knows as much as if the third node had won the election. |
