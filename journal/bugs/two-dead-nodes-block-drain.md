# Two dead nodes blocked every drain

- **Found by:** a model that tested storage faults.
- **Symptom:** With two nodes that never started, each drain failed with "C4 would receive a replica of shard 0, but it is
  down", and so did `node add`, `replace` and `rebalance`.
- **Cause:** Every plan balanced the replicas over all nodes that are not drained, and the command then rejected its own plan.
- **Fix:** The planner knows which nodes are down. It balances no replica onto one, and none of a shard in which one stays,
  since that move could not finish. It picks one for a drained node's replica only if no running node is as well separated,
  and the command then fails as before. The command warns of each node that is down.
- **Cost:** `node rebalance` succeeds with a warning while a node is down, and must be repeated once it runs.
- **Test:** `PlacementPlannerTest.drainsOneOfTwoDeadNodesWithoutAMoveThatNeedsTheOther`.
