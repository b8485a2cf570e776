extends: small.yaml
description: No gateway reaches C0 for 12 s
faults:
  - {action: partition, target: C0, peers: clients, atSeconds: 4, durationMs: 12000}
