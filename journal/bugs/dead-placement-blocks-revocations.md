# A dead former placement blocked every revocation

- **Found by:** a model that read the config log. A test confirmed it.
- **Symptom:** A shard was placed on two nodes that never ran, and then moved back. Every later revocation and change of a
  limit timed out, even after both nodes were drained.
- **Cause:** A revocation waits for a majority of each former placement, which could otherwise renew its own lease. Only a
  report of that majority ended the wait.
- **Fix:** A [departed](drained-certificate-stays-member.md) node counts toward that majority after 10 s without a report. The
  command's error says to start or drain the nodes.
- **Cost:** Drained nodes that were a majority of a placement, and keep running while cut off from all others, can accept a
  revoked token for the outcomes on their own disks. They cannot trade. Nothing tells them from dead nodes, so the drain is the
  operator's word that they are gone.
- **Test:** `ConfigMembershipTest.deadFormerPlacementBlocksRevocationsOnlyUntilItsNodesAreDrained`.
