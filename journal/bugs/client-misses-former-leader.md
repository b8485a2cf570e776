# A client did not find the leader of a shard that was moving to a dead node

- **Found by:** a model that fixed membership changes, by reading.
- **Symptom:** With one replica, every request to that shard got `NO_QUORUM`, although its leader ran.
- **Cause:** A client connects only to its seeds and to the nodes of the placement, which names only the target.
- **Fix:** While every placed node of a shard is silent, the client greets the other nodes, eight at a time. A leader
  answers with its notice.
- **Cost:** More connections while a shard is down.
- **Test:** `ClientActorTest.findsALeaderOutsideThePlacementWhileEveryPlacedNodeIsSilent`.
