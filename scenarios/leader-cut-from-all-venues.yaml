extends: small.yaml
description: No venue gets the messages of C0 for 12 s
faults:
  - {action: partition, target: C0, peers: all_venues, direction: outbound, atSeconds: 4, durationMs: 12000}
