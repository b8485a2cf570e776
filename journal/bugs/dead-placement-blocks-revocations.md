# A dead former placement blocked every revocation

- **Found by:** a model that read the config log. A test confirmed it.
- **Symptom:** A shard was placed on two nodes that never ran, and then moved back. Every later revocation and change of a
  limit timed out, even after both nodes were drained.
- **Cause:** A revocation waits for a majority of each former placement, which could otherwise renew its own lease. Only a
  report of that majority ended the wait.
- **Failed attempt:** A [departed](drained-certificate-stays-member.md) node counted toward that majority after 10 s without a
  report. Partitioned nodes then [accepted a revoked token](departed-nodes-accept-revoked-token.md).
- **Fix:** Starting such a node once, on an empty disk too, ends the wait. The command's error says so.
- **Cost:** The operator has to act.
- **Test:** `ConfigMembershipTest.deadFormerPlacementBlocksRevocationsUntilOneOfItsNodesStartsOnAnEmptyDisk`.
