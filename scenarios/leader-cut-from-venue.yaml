extends: small.yaml
description: C0 cannot reach the hot venue for 12 s, and C1 and C2 can
faults:
  - {action: partition, target: C0, peers: hot_venue, atSeconds: 4, durationMs: 12000}
