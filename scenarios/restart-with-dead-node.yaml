extends: small.yaml
description: "C0 is dead while C1 restarts three times: on an intact, an old and an empty disk"
durationSeconds: 60
faults:
  - {action: kill, target: C0, atSeconds: 2, untilSeconds: 58}
  - {action: stop, target: C1, atSeconds: 5, durationMs: 500}
  - {action: stop, target: C1, atSeconds: 22, durationMs: 500, disk: old}
  - {action: stop, target: C1, atSeconds: 40, durationMs: 500, disk: empty}
