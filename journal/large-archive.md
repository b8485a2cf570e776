# ID lookups with 300 million outcomes

## Problem

`experiments/large-archive/run D 300000000 --duration 60` first committed 94.4% of 150,000 groups/s, and
a busy host seemed a likely cause. That guess hid a real limit. On `6dce17a` two runs committed 42% and
73%, with no violation. In the second, other tenants took about 1 core and 11 were idle.

## Cause

A profile of one lane in the second run had 89% of its samples in `IndexRun.collectOffsets`, on a
saturated thread. Each submission probes the Bloom filter of every index run. The preload left 213 runs
in a node, about 35 for each shard, and the mergers were busy in both samples of the load. Each probe
probably misses the cache and the TLB, since the filters are mapped files. With a small archive that
method takes 3%.

It is not known why the result is worse than before. The coordinator's JIT now
[inlines less](node-return.md), and the hosts differed. Runs merge four at a time, so most of those 35 are
probably a backlog of the paced merger, which the preload outruns. A real day may leave far fewer.

## Options, none tried yet

1. Measure once the merges have finished, and merge faster while a shard has many runs.
2. Load every run's filter word before testing any, so that the misses overlap.
3. Look IDs up on another thread.
