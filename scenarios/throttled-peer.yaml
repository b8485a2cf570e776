extends: peak.yaml
description: A venue cuts its throttle to a fiftieth, and its locks must then end through its peers
durationSeconds: 60
warmUpSeconds: 20
cluster: {venueCount: 5}
workload: {rate: 5000}
faults:
  - action: venue_settings
    target: V01
    atSeconds: 2
    everySeconds: 7
    durationMs: 2000
    settings:
      throttle: {windowLimit: 10}
  - {action: partition, target: all_coordinators, peers: all_venues, atSeconds: 2.3, everySeconds: 7, durationMs: 3000}
