# The default counts of shards and lanes

## Problem

`full-size` committed 50% with the scenarios' six shards on six lanes, and 80 to 87% with three of each and no faults. But a shard count is permanent, and three shards
leave no room for four times the peak. The scenarios also did not use the default of a local cluster, which is six shards on two lanes.

## Options

`full-size` without faults, on one machine of 32 EPYC cores, with TLS and the audit. These are all ten runs, and **each collapsed under steal, so they compare only CPU,** and that
at unequal goodput. Cells are the coordinators' cores without compilers; percent committed; cores of steal. Nodes had different [JVM options](leader-cache-misses.md#jvm-options).

| Shards, lanes | Logs | At eb26c309 | With the lease from each lock | 40,000 groups/s on six full cores, 8 venues |
|---|---|---|---|---|
| 3, 3 | 9 | 4.7; 2; 5.1 and 2.7; 0; 10.3 | 3.8; 1; 9.0 | 2.5; 70 |
| 6, 2 | 6 | 5.3; 23; 4.0 and 2.9; 0; 11.6 | 4.3; 2; 11.2 | 2.1; 54 |
| 6, 3 | 9 | 5.3; 13; 5.7 | 4.4; 1; 11.2 | |
| 6, 6 | 18 | 6.3; 9; 6.0 | 5.7; 5; 9.4 | 2.8; 30 |

The audit of the run with three shards and 10.3 cores of steal failed, with one refused resubmission of a begun ID. The others passed.
The one quiet run was `peak` on six shards and two lanes, with no warm-up period. From its third second it committed the offered rate.

- **Two lanes save 1 to 1.4 cores against six.** A lane's three replicas share its wake-ups, its socket writes and each sync of its log. The log writers fell from 0.5 cores to 0.2.
- **Each node still has a thread for each of its two leaders,** at 25,000 groups/s. Three shards put 50,000 on one thread, which is its limit on this machine.
- **What six shards still cost against three:** a node's two leaders write to the venues at different times, and each shard syncs its own archive.

## Decision

Scenarios no longer set a lane count, so they get what users get: six shards, on two lanes on one machine and on six with `--hosts`. No default of the product changed, and so no port or stored layout did.
Six lanes stay for separate hosts, where they [committed more](packet-rate.md#shards-and-lanes), and where six leaders need a core each at four times the peak.

**Open:** the layouts have not been ranked by their commit ratio on a quiet machine, nor with faults. After a node's crash, one lane of each survivor has two leaders until the node returns.

**Not built:** twelve shards, with a lane's leaders proposing together. They would share every packet and log sync, but not the archives' syncs, which are already 0.3 cores with six.
