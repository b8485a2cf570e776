extends: small.yaml
description: V07 is 28 ms away, every lock has a TTL of 50 ms, and the operator has stated the minimum delay
workload: {rate: 2000}
venues:
  overrides:
    V07: {latency: {minMs: 27, medianMs: 28, maxMs: 33}, minOneWayDelayMs: 27}
