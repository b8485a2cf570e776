# For six nodes and nine gateways, each listed in the zones a, b, c, a, b, c and so on. Zone c is lost for the last 10 s.
extends: ../../scenarios/full-size.yaml
description: The main benchmark, and then the loss of a third of the nodes, gateways and venues
cluster: {nodeCount: 6, gatewayCount: 9}
faults:
  - {action: pause, target: random_coordinator, atSeconds: 2.5, everySeconds: 5, untilSeconds: 49, durationMs: 30}
  - {action: kill, target: busiest_leader, atSeconds: 15, durationMs: 2000}
  - {action: kill, target: random_gateway, atSeconds: 30, durationMs: 2000}
  - {action: pause, target: busiest_leader, atSeconds: 45, durationMs: 2000}
  - {action: kill, target: [C2, C5, G2, G5, G8, every_third_venue], atSeconds: 50}
