# The certificate of a drained node kept every right of a member

- **Found by:** a model that listed the limits in the docs.
- **Symptom:** After a drain, the node still received each config with its token hashes, could send Raft, commit and config
  messages to every node and venue, and received the admin token from the operator's commands.
- **Cause:** The config never removes a node, and nothing recorded that a drain had finished.
- **Fix:** Once [the moves are finished](dead-learner-blocks-lease.md), a drained node has *departed*. Nodes and venues drop its
  messages, on open connections too. A node answers only its poll, with its version and no config, so that the departed node
  gives up its lease and says why. Commands and the operator page send it no token.
- **Exception:** A replica can restart before it has stored that a removal is committed, and then needs the removed voter's
  reply. So a node admits a departed node for as long as a local replica that leads, or has no leader, lists it. A process
  with a config from before the drain cannot know of it, and a Java client trusts its seeds.
- **Failed attempt:** The first version compared only the committed voters with the placement. A model that tested it drained
  the second node of a one-replica shard while its promotion was uncommitted. The node departed, and the shard waited for it for ever.
- **Cost:** A drained node that keeps running no longer follows the config. The key of a node that is still a member cannot be
  revoked: replace that node.
- **Test:** `ConfigMembershipTest.departedNodeGetsNoRevisionAndCannotPlantOne`, the three tests after it, and `NonMemberTest`.
