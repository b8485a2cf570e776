extends: small.yaml
description: Nearly all of a mean 15,000 groups/s arrive in the same 20 ms of each second
venues: {provisionedRate: 20000}
workload:
  rate: 715
  bursts: {everySeconds: 1, durationMs: 20, rateFactor: 1000}
