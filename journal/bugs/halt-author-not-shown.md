# The page lost a halt's author

- **Found by** a model that used the product as a new operator.
- **Symptom.** While any shard lacked a quorum, the page showed no author or time. After a lift that missed two shards, the remaining halt's author was "not recorded".
- **Cause.** The page took the last entry of the merged history. That request needs every shard, and after a partial lift its last entry is the lift.
- **Fix.** Each replica's status has the change that set each of its own switches, so the page and `cluster status` need no quorum. The page's two
  extra requests and their cache are gone. `GET /v1/kill-switch` and `HaltList` apply the same rule to the shards that answer.
- **Rejected.** A history that omits silent shards. It shows nothing when two of three nodes are down, and a caller could take it for complete.
- **Cost.** `GET /v1/kill-switch` reads each shard's history, of at most 10,000 changes.
- **Tests.** `DiagnosisTest.keepsTheAuthorOfAHaltThatOnlyAReplicaWithoutALeaderHas`, `ShardHaltsTest.findsTheAuthorOfAHaltThatOnlySomeShardsHaveLifted`.
