extends: peak.yaml
description: A small cluster loses its leader, and then every coordinator node
durationSeconds: 22
warmUpSeconds: 5
cluster: {venueCount: 3, laneCount: 1, shardCount: 2, tls: false}
workload: {rate: 100, probeRatio: 0.05}
faults:
  - {action: kill, target: busiest_leader, atSeconds: 2, durationMs: 1000}
  - {action: kill, target: all_coordinators, atSeconds: 10, durationMs: 2500}
