extends: peak.yaml
description: Every kind of fault, drawn from the seed, up to three at a time
durationSeconds: 300
warmUpSeconds: 10
# With few venues, a fault at any of them hits many groups.
cluster: {venueCount: 8}
workload: {rate: 5000, probeRatio: 0.05}
chaos:
  meanGapSeconds: 2
  maxOverlapCount: 3
  faults:
    - {action: kill, target: busiest_leader, durationMs: [0, 500, 3000]}
    - {action: kill, target: all_coordinators, durationMs: [0, 3000]}
    - {action: kill, target: random_venue, durationMs: [0, 500, 3000]}
    - {action: kill, target: [hot_venue, random_coordinator], durationMs: [0, 1000]}
    - {action: kill, target: seeded_coordinator, disk: old, durationMs: 0}
    - {action: kill, target: seeded_coordinator, disk: empty, durationMs: 0}
    - {action: kill, target: seeded_coordinator, disk: corrupt, durationMs: 0}
    - {action: kill, target: seeded_venue, disk: old, durationMs: 0}
    - {action: kill, target: seeded_venue, disk: empty, durationMs: 0}
    - {action: kill, target: seeded_venue, disk: corrupt, durationMs: 0}
    - {action: pause, target: busiest_leader, durationMs: [30, 60, 200, 500, 2500]}
    - {action: pause, target: all_coordinators, durationMs: [50, 300, 2500]}
    - {action: pause, target: hot_venue, durationMs: [30, 60, 200, 2500]}
    - {action: pause, target: random_venue, durationMs: [50, 200, 2500]}
    - {action: partition, target: busiest_leader, durationMs: [200, 1000, 3000]}
    - {action: partition, target: busiest_leader, peers: all_coordinators, durationMs: [500, 3000]}
    - {action: partition, target: busiest_leader, peers: random_coordinator, durationMs: 3000}
    - {action: partition, target: busiest_leader, peers: hot_venue, durationMs: 3000}
    - {action: partition, target: random_coordinator, direction: outbound, durationMs: [500, 3000]}
    - {action: partition, target: random_coordinator, direction: inbound, durationMs: [500, 3000]}
    - {action: partition, target: all_coordinators, peers: all_venues, durationMs: [200, 3000]}
    - {action: partition, target: random_venue, peers: all_coordinators, durationMs: 3000}
    - {action: partition, target: random_venue, direction: outbound, durationMs: [200, 3000]}
    - {action: partition, target: random_venue, direction: inbound, durationMs: [200, 3000]}
    - action: partition
      target: [random_coordinator, random_venue, random_venue, random_venue]
      durationMs: [500, 3000]
    - {action: slow_disk, target: busiest_leader, fsyncDelayMs: 150, durationMs: [200, 2000]}
    - {action: slow_disk, target: random_venue, fsyncDelayMs: 40, durationMs: [200, 2000]}
    - {action: full_disk, target: random_coordinator, durationMs: 2000}
    - {action: full_disk, target: random_venue, durationMs: 2000}
    - {action: clock_step, target: random_venue, stepMs: 10000}
    - {action: clock_step, target: random_venue, stepMs: -10000}
    - action: venue_settings
      target: random_venue
      durationMs: 2000
      settings:
        latency: {minMs: 5, medianMs: 25, maxMs: 100}
    - action: venue_settings
      target: random_venue
      durationMs: 2000
      settings:
        throttle: {windowLimit: 10}
    - {action: retry_storm, groupCount: 5000, repeatCount: 3}
# The markets change beside the rounds, so that most faults meet a change in progress.
faults:
  - {action: change_markets, atSeconds: 1, everySeconds: 10}
markets:
  accounts: [energy/spreads]
  venues:
    - name: NYMEX
      instruments:
        - {symbol: CLH7-CLJ7, tickSize: "0.01", multiplier: "1000", currency: USD, referencePrice: "-1.25"}
    - name: ICE
      instruments:
        - {symbol: WBSH7-WBSJ7, tickSize: "0.005", lotSize: "0.25", multiplier: "1000", currency: USD, referencePrice: "0"}
baskets:
  share: 0.1
  groups:
    # The net limit is near the mean cost, so it aborts some of these groups.
    - id: calendar-box
      account: energy/spreads
      maxNetCost: "-2470"
      legs:
        - {venue: NYMEX, symbol: CLH7-CLJ7, side: BUY, quantity: 2, limitPrice: "-1.00"}
        - {venue: ICE, symbol: WBSH7-WBSJ7, side: SELL_SHORT, quantity: "1.75", limitPrice: "-0.125"}
