# A node or venue that missed the replacement of its peers never rejoined

- **Found by:** two models, which tested storage faults and histories.
- **Symptom:** A node started on a disk from before both its peers were replaced stayed `WAITING`, and the status
  recommended `recover`. A venue that was paused while all nodes were replaced traded no more. Two running voters of three
  elected no leader.
- **Cause:** A process closed the connection of every node that its config lacked, and polled only the nodes that it
  knew. So it rejected the only peers that had the newer config.
- **Fix:** An unlisted node with the cluster's ID and a certificate in its name may connect, but only its config messages
  arrive. The process asks it for its config, and tells it only its own version. It adopts the answer if that descends
  from its own config and has the sender as a member. Four times a second, each node with a replica also polls one venue and one
  peer, and at times a node without replicas, because the outdated process cannot dial it.
- **Elsewhere:** A gateway process has the token of a node that is not drained, so it knows one node that remains. A Java
  client accepts no connection. It needs a seed or a known replica that still answers.
- **Rejected:** Making a drain wait for every venue would let a dead venue block the replacement of a dead node.
- **Cost:** Up to 12 more small messages a second from each node, and a connection from it to every venue.
- **Test:** `ConfigMembershipTest.nodeAndVenueThatKnowOnlyStoppedNodesFetchTheConfigFromTheirSuccessors` and
  `NonMemberTest`.
