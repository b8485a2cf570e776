# The audited cluster. Only `cluster up` and `cluster init` read this file: the audit has its own load and faults.
description: The cluster of the promise audit
cluster: {venueCount: 5, laneCount: 2, shardCount: 6}
workload: {rate: 800}
venues:
  throttle: {hotSessionCount: 16}
  overrides:
    # Above 50,000 legs/s a venue runs on two threads. demandMs keeps the books at their default depth.
    V00: {highLoad: true, books: {expectedLegsPerSecond: 75000, demandMs: 2}}
