# The CPU that takes the disk's interrupts

## Problem

At 150,000 groups/s a third of the machine was idle, yet about eight of our threads were waiting in run
queues at any moment. The guess was that the scheduler stacks woken threads on busy CPUs, and that a
real-time class would take several milliseconds off each group.

## Options

One run of `peak.yaml` on 32 vCPUs, in which the variant changed every second: six turns each. Latencies
are medians over 100 ms steps.

| Event loops and log writers | p50 / p99 ms | Threads in run queues | Wait per disk request, ms |
|---|---|---|---|
| Unchanged | 41.0 / 65.0 | 7.8 | 0.40 |
| `SCHED_RR` | 51.6 / 75.8 | 2.5 | 0.81 |
| `SCHED_RR`, but not for quiet venues | 55.0 / 80.5 | 9.8 | 0.87 |
| **Not on CPU 31** | **39.0 / 61.5** | 7.7 | 0.40 |
| `SCHED_RR`, and not on CPU 31 | 41.5 / 64.5 | 3.0 | 0.45 |
| Not on CPU 31, and quiet venues pinned two to a CPU | 38.8 / 61.5 | 8.9 | 0.36 |

The guess was wrong. Real-time priority emptied the run queues and added 10 ms, and the last column
showed why. The virtual disk has one queue, whose interrupt goes to CPU 31. The kernel thread that
completes its requests runs there at normal priority, so any of our threads on that CPU delays the
fsyncs of all 58 logs.

## Decision

`leglock run` and `leglock cluster up` find that CPU and leave it out of their affinity, which the
servers inherit. In two later runs, undoing this alone raised p99 from 60.5 to 72.8 ms, and from 58.0
to 65.5.

Pinning saves a core, but gains no latency on a quiet host. On a busy one it committed 64% where the
unpinned turns committed 90%.
