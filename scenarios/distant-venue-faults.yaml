extends: distant-venue.yaml
description: Clock steps, pauses, restarts and a change of TTL must not extend a lease beyond a lock's TTL
faults:
  - {action: clock_step, target: V07, stepMs: 15, atSeconds: 1, everySeconds: 1.3}
  - {action: clock_step, target: hot_venue, stepMs: 8, atSeconds: 1, everySeconds: 0.9}
  - {action: clock_step, target: random_venue, stepMs: -20, atSeconds: 2, everySeconds: 2}
  - {action: pause, target: random_coordinator, durationMs: [15, 25, 35], atSeconds: 1, everySeconds: 0.5}
  - {action: pause, target: random_venue, durationMs: [15, 25, 35], atSeconds: 1, everySeconds: 0.5}
  - {action: venue_settings, target: V03, atSeconds: 3, durationMs: 3000, settings: {lockTtlMs: 30}}
  - {action: venue_settings, target: V07, atSeconds: 5, durationMs: 3000, settings: {lockTtlMs: 120}}
  - {action: kill, target: V07, atSeconds: 10, durationMs: 500}
  - {action: kill, target: busiest_leader, atSeconds: 14, durationMs: 500}
