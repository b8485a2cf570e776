# The main benchmark. Every account is a client that follows its own outcomes.
extends: peak-faults.yaml
description: Peak load from 3,000 clients, with pauses and the crashes of a leader and a gateway
cluster: {gatewayCount: 4}
workload: {clientPerAccount: true}
faults:
  - {action: pause, target: random_coordinator, atSeconds: 2.5, everySeconds: 5, durationMs: 30}
  - {action: kill, target: busiest_leader, atSeconds: 15, durationMs: 2000}
  - {action: kill, target: random_gateway, atSeconds: 30, durationMs: 2000}
  - {action: pause, target: busiest_leader, atSeconds: 45, durationMs: 2000}
