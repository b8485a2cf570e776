extends: small.yaml
description: A leader pauses for 40 ms of every 400 ms
faults:
  - {action: pause, target: seeded_coordinator, atSeconds: 0.2, everySeconds: 0.4, durationMs: 40}
