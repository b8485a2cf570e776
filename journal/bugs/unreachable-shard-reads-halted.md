# A shard that nobody could see was reported as halted

- **Found by** a model that used the product as a new operator.
- **Symptom.** With three shards of one replica and C2 killed, `kill-switch on` failed for shard 2. The status, the page and `GET /v1/kill-switch` said that
  all shards were halted, and shard 2 traded when C2 returned. With five nodes and three killed, the shard without a replica was missing from those that can trade.
- **Cause.** Each interface looked for a shard that reported the switch as off. A shard that reported nothing passed.
- **Fix.** A switch is on only if every shard of the config confirms it, or is stopped. `HaltReport`, `HaltList.isHaltedOnEveryShard` and the Prometheus rule
  (through `config_shards`) each start from the shard count. An alert says "shard 3", since "not halted: 3" read as a count.
- **Rejected.** Trusting a reachable replica without a leader. Its majority can be partitioned from the caller, and can have lifted the switch.
- **Cost.** During an election or without a quorum, `killSwitchOn` is false although the switch is probably on. The switch is still listed.
- **Tests.** `DiagnosisTest.neverReportsAnUnreachableShardAsHalted`, `TradingRoutesTest.listsHaltsWhileOneShardHasNoQuorum`, `prometheus-rules-test.yaml`.
