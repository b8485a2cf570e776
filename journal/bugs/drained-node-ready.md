# A drained node was ready

- **Found by:** a model that tested the operator's controls.
- **Symptom:** `/ready` answered 200 although each submission got 503, so a load balancer kept the node.
- **Cause:** A drained node was exempt from the check of its service token.
- **Fix:** It answers 503 with "the node is drained". `cluster restart` waits only until such a node listens.
- **Cost:** None.
- **Test:** `ClusterCommandEndToEndTest.drainedNodeIsNotReady`.
