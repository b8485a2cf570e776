# The status said that the kill switch was on while some shards traded

- **Found by:** a model that tested the operator controls.
- **Symptom:** After `kill-switch on` failed at two leaderless shards, the status and `GET /v1/kill-switch` reported a
  complete halt, and half of the new groups committed.
- **Cause:** Both took the union of the switches of all shards.
- **Fix:** A switch counts as on only if every shard that reports has it. Otherwise `cluster status` and the operator
  page show an error that names the other shards, and HTTP answers `"halted": false` with `unhaltedShards`.
- **Failed attempt:** The first version listed stopped shards as able to trade, which `RepairEndToEndTest` caught.
- **Cost and limits:** A status that is read during a change can show the error once. A shard with no reachable replica
  has its own error, and is not listed. That was a wrong answer too: see [unreachable-shard-reads-halted.md](unreachable-shard-reads-halted.md).
- **Test:** `DiagnosisTest.namesTheShardsThatMissedAKillSwitch` and `TradingRoutesTest.namesTheShardsThatMissedAHalt`.
