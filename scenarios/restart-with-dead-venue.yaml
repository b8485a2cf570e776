extends: old-disk.yaml
description: All nodes lose power while a venue is dead, and one returns on an old disk
faults:
  - {action: kill, target: V02, atSeconds: 3, disk: empty, durationMs: 500}
  - {action: kill, target: V03, atSeconds: 8}
  - {action: kill, target: C1, atSeconds: 10, durationMs: 1000, disk: old}
  - {action: kill, target: [C0, C2], atSeconds: 10, durationMs: 1000}
