# Run it with `leglock run`. With one shard, each backfill takes about 10 s, so every later fault interrupts one.
extends: ../../scenarios/peak.yaml
description: While the hot venue backfills its ledger, the leader dies, and the venue restarts on an old, an empty and an intact disk
durationSeconds: 115
warmUpSeconds: 10
cluster: {venueCount: 4, shardCount: 1}
workload: {rate: 8000}
faults:
  - {action: kill, target: V00, atSeconds: 70, durationMs: 200, disk: empty}
  - {action: kill, target: busiest_leader, atSeconds: 78, durationMs: 1000}
  - {action: kill, target: V00, atSeconds: 82, durationMs: 200, disk: old}
  - {action: kill, target: V00, atSeconds: 93, durationMs: 200, disk: empty}
  - {action: kill, target: V00, atSeconds: 104, durationMs: 200}
