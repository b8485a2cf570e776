# JVM options

Figures are from 8-vCPU machines with 10 venues at 35,000 groups/s, three alternating pairs, unless
stated.

| Question | Result | Decision |
|---|---|---|
| C1 only for quiet venues | 2.65 cores against 1.47 with C2 (one run each, two machines) | C2 everywhere, except when a whole cluster shares two cores. [Four cores](start-up.md#four-cores) have their own options. |
| Default inlining in every process | After a 22 s warm-up the quiet venues' compilers still used 3.0 to 3.7 cores, and 25 to 51% committed. With less inlining: 0.06 cores, and 95 to 98%. | Less inlining in quiet venues |
| Less inlining in coordinators and the hot venue too | No difference at this size. At 150,000 groups/s the hot venue seemed a fifth slower, across two different builds. | Default inlining there. Coordinators [changed later](node-return.md). |
| No pre-touch | Venues paused for 70 to 135 ms at their second collection, all at once | `AlwaysPreTouch`. It slows a start: 43 processes took 19 s to restart together. |
| Huge pages | Within noise | On, since the compilers finished sooner in two of three pairs |
| Parallel GC in coordinators | p99 94 to 110 ms against 87 to 90 | G1 |
| ZGC in coordinators, JDK 25 | p99.9 106 to 121 ms against 195 to 227, before pre-touch | G1, because ZGC is not generational on JDK 17. Worth repeating. |
| JDK 25 against 17, 32 vCPUs, 150,000 offered | 121,000 to 125,000 committed a second against 110,000 to 127,000 | Either |

## A failure deoptimizes every process

After `kill -9` of one coordinator at 50,000 groups/s, the whole cluster commits under 40% for two
seconds, although only a third of the shards lost their leader. Even the load generator falls 300 ms
behind. The likely cause is that a disconnection takes branches that C2 compiled as never taken, in
all 43 processes at once, and they drop to the interpreter.

| One run each, 32 vCPUs, busy host | Seconds under 50% committed | Generator lag p99 | Committed over the run |
|---|---|---|---|
| Defaults | 3 | 284 ms | 90% |
| Up to 20,000 warm-up groups before a node listens | 2 | 309 ms | 91% |
| The same, and `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 1 | 43 ms | 86%, in a shorter run |

Those runs were too noisy to decide anything. JFR's `jdk.Deoptimization` events then confirmed the
cause (JDK 17 has no `-Xlog:deoptimization`). In the second of the kill, a surviving coordinator trapped
at over 60 distinct sites and each venue at 35. Many were in Netty, MicroRaft and the JDK, such as the
first hang-up bit in an epoll event, so no in-memory warm-up could have covered them.

Three 8-vCPU machines, one run of each variant on each: 10 venues, 30,000 groups/s for 36 s, with a
kill, a 2 s pause and 30 ms pauses. Runs marked * were recorded with JFR.

| | Committed | First commit after the kill, ms | Coordinator µs per group | Methods invalidated in that second |
|---|---|---|---|---|
| Defaults | 90.1*, 82.3, 76.9% | 606, 1,083, 1,675 | 123, 137, 132 | 527, 646 (two runs) |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 96.1*, 92.2, 89.2% | 347, 642, 950 | 108, 110, 107 | 109, 148, 123 |
| And `-UseTypeSpeculation`, `TypeProfileLevel=0` | 93.8, 94.4, 92.3% | 594, 876, 481 | 98, 112, 95 | 75, 62, 72 |
| And a coordinator warm-up with an election | 87.5*, 94.8, 94.3% | 462, 465, 330 | 120, 129, 117 | 22, 37, 36 |

All are adopted. The last row's CPU includes a restarted node's [warm-up](failover.md#a-nodes-return).
We expected the options to cost CPU, but over a run with faults they save it, because less is
recompiled. Their cost in a long run with no fault was not isolated. At 150,000 groups/s, `peak-faults`
used 62 µs per group with them, against 60 to 66 µs for `peak` without.

With no trap limit, C2 treats every implicit exception as frequent and throws it without a stack
trace, so `-OmitStackTraceInFastThrow` goes with these options.

### What the options leave

C2 still traps at a class that is not initialized, and at a `new` or a lambda that has never run.

| Attempt | Result |
|---|---|
| Initialize all our classes at start-up | Removes only the first kind. A `new` traps until its own constant pool entry is resolved, even if the class is loaded. We removed the preloader for that reason, and restored it when traps of the first kind kept appearing. |
| Run the rare paths in the warm-up, or move a rare `new` to a method of its own | Removes the second kind. The worst case needed no fault: the first full index batch invalidated about 17 methods, on all replicas at once. |
| Both | In a 60 s `peak-faults` run at 20,000 groups/s, JFR recorded no trap in the surviving coordinators, the hot venue, a quiet venue or the load generator. At 150,000 groups/s about 30 methods in the 43 processes are still invalidated. |
| Initialize Netty's `Errors` class at start-up | Removes a client's traps in `Socket.recvAddress` and `sendAddress` at its first failed read or write. |
| Compiler threads at nice 10 | First commit after 176, 165, 338 and 189 ms, against 150, 319, 370 and 122 ms. Not adopted. |
| At most four compiler threads in a coordinator | On 32 vCPUs a restarted node's compilers used up to 4.7 cores. With the limit, its handover came at the same time (one run each). Adopted, to bound that burst. |
