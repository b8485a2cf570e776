extends: peak.yaml
description: The reference workload, scaled to 10 cores. The session limits keep their headroom.
durationSeconds: 20
warmUpSeconds: 15
cluster: {venueCount: 8, laneCount: 3, shardCount: 3}
venues:
  throttle: {hotSessionCount: 12, coldSessionCount: 9, referenceRate: 20000}
workload: {rate: 20000}
