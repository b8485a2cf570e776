# The reference workload. It also holds the default of every field; see docs/scenarios.md.
description: The reference workload, with no fault
seed: 1
durationSeconds: 60
warmUpSeconds: 30

cluster:
  venueCount: 40
  nodeCount: 3
  replicaCount: 3
  spareCount: 0
  gatewayCount: 0
  lockTtlMs: 50
  tls: true

venues:
  latency: {minMs: 1, maxMs: 40, hotMedianMs: 4, minMedianMs: 2, maxMedianMs: 8, episodeMs: 0}
  throttle:
    hotSessionCount: 96
    coldSessionCount: 16
    referenceRate: 150000
    windowLimit: 500
    overflow: reject
  books: {baseLots: 2000, demandMs: 30, replenishMs: 5, takerRatio: 0.1}
  clock: {maxOffsetMs: 5000, maxDriftPpm: 500}
  overrides: {}

workload:
  rate: 150000
  accountCount: 3000
  clientPerAccount: false
  symbolCount: 1000
  minLegCount: 2
  maxLegCount: 6
  hotVenue: V00
  hotLegShare: 0.6
  distinctVenues: false
  timeoutMs: 1000
  probeRatio: 0.002
  extraAccounts: []

faults: []
