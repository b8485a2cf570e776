# Drained nodes that were partitioned accepted a revoked token

- **Found by:** the model that [ended the wait for silent departed nodes](dead-placement-blocks-revocations.md), as the cost of
  that fix. A model that read it suspected the same of a sole voter, and a test confirmed that.
- **Symptom:** A shard was placed on nodes that were then partitioned, moved back, and those nodes were drained. A revocation
  succeeded 10 s later, while they still granted each other leases on the old config.
- **Cause:** The config log's leader took a departed node that was silent for 10 s to be stopped.
- **Fix:** A silent node never counts. Instead, the leader polls each departed node of a logged former placement and sends it the
  config, so that one that returns, even on an empty disk, ends the wait. `node drain` returns only once the log has no former
  placement with the node, so that erasing a sole voter at once blocks nothing.
- **Elsewhere:** The poll of a departed node can name a revision that it has only heard of. That counted as its own.
- **Rejected:**
  - Telling dead from partitioned nodes. A firewall can refuse connections too.
  - Counting a reply only while its node has a shard leader. Restarted nodes and a sole voter must get a lease without one.
  - Leases from the reported voters. Revocations would have to wait for every intermediate membership.
- **Cost:** If a majority of a former placement is dead, each revocation, drain and change of a limit or the markets is committed
  and distributed, but its command fails until the operator starts those nodes once. A drain takes about 0.5 s longer. The leader
  sends the token hashes to a departed node for as long as it waits for it.
- **Test:** `ConfigMembershipTest.revocationWaitsForDepartedNodesThatRenewTheirOwnLease`, the two tests after it, and
  `DrainEndToEndTest`.
