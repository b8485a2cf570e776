extends: unattended.yaml
description: The same events and a downgrade at a low rate, with six venues and a spare timeout of 5 s
durationSeconds: 80
warmUpSeconds: 5
cluster: {venueCount: 6, gatewayCount: 2, laneCount: 1, shardCount: 3, spareTimeoutSeconds: 5}
workload: {rate: 300, accountCount: 30, probeRatio: 0.02}
faults:
  - {action: destroy, target: C0, atSeconds: 1}
  - {action: close, target: every_third_venue, atSeconds: 2, untilSeconds: 16}
  - {action: stop, target: every_third_venue, atSeconds: 6, untilSeconds: 7}
  - {action: stop, target: C1, atSeconds: 11, durationMs: 1000}
  - {action: upgrade, target: C2, atSeconds: 15}
  - {action: downgrade, target: C2, atSeconds: 16}
  - {action: upgrade, target: [all_coordinators, all_gateways], atSeconds: 17}
  - {action: finalize_upgrade, atSeconds: 18}
  - {action: kill, target: V03, atSeconds: 53}
  - {action: kill, target: all_coordinators, atSeconds: 55, durationMs: 1000}
