# The load generator

## Problem

It shares 32 cores with the 43 processes that it measures, at 300,000 groups/s, or 900,000 in
overload. It must record every request, and its own delays must not hide the cluster's.

## Decisions

- **It runs on the client's event loop.** Going through `LeglockClient` would add a thread hand-off
  and a future to each group. That variant was not built.
- **Timers fire every 0.5 ms at most.** A wake-up per group would cost more than the group. The price
  is up to 0.5 ms, which counts as latency, because latency runs from the scheduled send.
- **Thinning gives ramps and bursts** from one Poisson process, with no special case at rate 0.
- **The thread count follows the rate, not the machine,** so that a seed gives the same groups anywhere.
- **Storm clients have their own threads and connections.** The first draft resent from the load
  threads, whose retries have a backoff, and whose schedule the storm would have delayed.

## Mistakes

- Groups with an UNKNOWN result were first resolved only after the load. One run then showed a
  26 s latency for an outage of 15 s. They are now read again at once.
- A second `load` into one directory replaced the first one's history. The checker caught it, as 894
  groups that no client had sent. File names now hold the start time.

## Measured

With the reference workload at 10,000 groups/s on a busy 32-core machine, the generator used 0.31
cores, and its send lag was 0.38 ms at p50 and 7.4 ms at p99. The history took 78 bytes per group.

To measure it nearly alone, `load` ran for 10 s against one node whose kill switch was on, both on one
8-core virtual machine. Each group was generated, sent, refused and recorded. One run each:

| Groups/s | Send lag p50 / p99 / max ms | CPU per group, JVM start included |
|---|---|---|
| 300,000 | 0.06 / 0.73 / 9.9 | 12.2 µs, half of it in the kernel |
| 900,000 | 0.19 / 27 / 75 | 6.3 µs |

A median lag far below the timer's period shows that replies wake the loop, which then sends what is
due in small writes. Sending only on the timer should save kernel time. It has not been tried.

## Probes

Probes give the checker evidence for P2 and P4. A probed group is read four times on random replicas and
resubmitted twice, starting while it is pending. Each probe also asks again about one earlier group. A group
whose result was UNKNOWN is read until it is final or not found. After the load, the faults heal, and up to
1,024 old outcomes per load thread are read on every replica. The audit starts when no group and no lock is
open.
