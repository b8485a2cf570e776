# Each gateway has its share of the peak. The venues are near, so that a gateway's stalls set the tail.
extends: ../../scenarios/full-size.yaml
description: One of two gateways crashes twice
durationSeconds: 36
warmUpSeconds: 18
cluster: {gatewayCount: 2, venueCount: 8, shardCount: 3, laneCount: 3}
venues:
  latency: {minMs: 1, maxMs: 4, hotMedianMs: 2, minMedianMs: 2, maxMedianMs: 2}
  throttle: {coldSessionCount: 48}
workload: {rate: 75000, accountCount: 1500}
faults:
  - {action: kill, target: G0, atSeconds: 4, durationMs: 1000}
  - {action: kill, target: G0, atSeconds: 20, durationMs: 1000}
