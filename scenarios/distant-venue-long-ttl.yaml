extends: distant-venue.yaml
description: V07 is 40 ms away with no stated minimum, and grants its own locks a TTL of 120 ms
venues:
  overrides:
    V07: {latency: {minMs: 39, medianMs: 40, maxMs: 45}, minOneWayDelayMs: 0, lockTtlMs: 120}
