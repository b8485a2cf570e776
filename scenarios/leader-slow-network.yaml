extends: small.yaml
description: The network of C0 adds 25 ms each way for 12 s
faults:
  - {action: slow_network, target: C0, networkDelayMs: 25, atSeconds: 4, durationMs: 12000}
