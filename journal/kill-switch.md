# Ordering changes of the kill switch

On a92b405 a shard applied changes in arrival order. The client library retries for 10 s, so an "off"
that was cut off, or that waited in a paused gateway's socket, undid a later, confirmed "on".
`KillSwitchEndToEndTest` reproduces both, a submission that overtook a pipelined PUT, and the failure of
the command on an invalid `cluster.yaml`.

| Option | Result |
|---|---|
| Never retry an "off" | The first attempt can be late too. |
| Read a version, then compare and set | The first guess, and wrong: the fault that delays the write also delays the read, which then returns the version of the later "on". |
| The caller names the version that it lifts | Exact, with no clock. It breaks every documented DELETE, and needs a new log command and snapshot format. **Chosen for HTTP**, at the second attempt. |
| Wall-clock stamps, last writer wins | A fast clock's "off" beats a later "on". |
| **Bounds on monotonic clocks** | Chosen for `setHalted` and `kill-switch off`, where the library does the retrying. The options were compared on paper. |

The client already has a lower bound on each node's clock, for start deadlines. An "off" carries a lower
bound on when it was issued, and the leader has an upper bound on when the switch was last turned on, so
an error of either keeps the switch on. No stored format changes. A loose sample could refuse an "off"
that directly follows an "on", so the client samples again, up to four times.

A new leader first dated inherited switches at its election. That refuses every "off" that spans a
failover or a rebalance, so each replica now notes when it applied the last "on".

A bare DELETE that a caller resends is the same bytes as a new one, so no server can order it. The first attempt
added an optional `issuedAt` and dated other requests by their arrival. That left the default unsafe, depended on the
caller's clock, and missed gateway stalls under 150 ms. It was removed.

Shards do not talk to each other, so each numbers its halts itself. If their numbers differ, the client sends the
highest to all of them before it returns. Without that round, a shard that is behind would give the next halt a number
that the earlier DELETE covers.

For the typo, a lenient parser would still fail on a syntax error, so commands keep a last valid copy.
