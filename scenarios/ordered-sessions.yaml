extends: peak.yaml
description: Sessions deliver in order, with a delay that changes about every 100 ms
venues:
  latency: {episodeMs: 100}
