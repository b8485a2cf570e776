# No operator command runs, except the upgrade's own. It needs about 50 GB of disk.
extends: full-size.yaml
description: Peak load through a lost node, a reboot, closed venues, an upgrade and a power loss
durationSeconds: 360
cluster: {spareCount: 1}
objectives: {minCommitRatio: 0.99, maxPauseMs: 1000, maxResumeMs: 10000}
faults:
  - {action: destroy, target: C0, atSeconds: 5}
  - {action: close, target: every_third_venue, atSeconds: 15, untilSeconds: 55}
  - {action: stop, target: every_third_venue, atSeconds: 20, untilSeconds: 30}
  - {action: stop, target: C1, atSeconds: 125, untilSeconds: 130}
  - {action: upgrade, target: [all_coordinators, all_gateways], atSeconds: 142}
  - {action: finalize_upgrade, atSeconds: 143}
  - {action: kill, target: V03, atSeconds: 315}
  - {action: kill, target: all_coordinators, atSeconds: 320, durationMs: 2000}
