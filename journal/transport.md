# Transport and client

Figures are from `TransportBenchmark` on JDK 17 and loopback, on a 32-core virtual machine with
other load. For that reason most are counts and timer-bound delays. The cost of TLS and the client's
throughput were not timed.

## The event loop

At 300,000 groups/s the hot venue receives about 600,000 messages/s, which leaves 1.7 µs for each.
A system call or a thread hand-off for each message does not fit.

Netty's usual event loop would need a scheduled task, cancelled and created again whenever the
actor's deadline moves. `ManualIoEventLoop` lets `ActorHost` own the loop and pass the deadline as
the wait's timeout, so only that design was built.

The worry was a `timerfd_settime` for each new deadline, and a second read that ends in `EAGAIN`.
Neither happens. An echo of 100 messages at a time, under `strace -f -c`, made 2,399 `epoll_pwait2`,
2,383 `recvfrom` (one failed) and 2,383 `sendto` calls. Three calls a batch is the floor for epoll.
Without `strace`, two 2 s runs made 676,000 and 935,000 round trips/s, at 653 and 486 ns of one
loop's CPU for each. The messages were a CONFIRM and its answer, which are among the smallest.

One frame for each poll was the first plan. Frames end at 16 KiB instead, in the same write. The
receiver reads its clock and checks the clients' budget between frames, and a client's frame limit
can be 32 KiB however much it pipelines.

## Dead connections

After a silent partition, TCP retransmits with exponential backoff, so a link can stay unusable
long after the network heals. P3 allows 2 s from regaining contact. The table gives milliseconds
from healing to the first reply, as the range of three runs, with a `blackhole` queueing discipline
in a private network namespace.

| Partition | Without the kernel timeouts | `TCP_USER_TIMEOUT` of 700 ms |
|---|---|---|
| 0.3 s | 47 to 264 | 57 to 260 |
| 0.65 s | 803 to 832 | 273 to 297 |
| 1 s | 447 to 475 | 443 to 445 |
| 1.8 s | 1,333 to 1,342 | 154 to 161 |
| 3.7 s | 2,741 to 2,806 | 398 to 412 |
| 7 s | 3,028 to 3,217 | 350 to 363 |

The 10 s silence timeout cuts the last left-hand figure short. On the right, the 500 ms connect
timeout is the bound.

A short heartbeat timeout would also work, but it cannot tell a dead link from a paused process.
With 43 JVMs on 2 cores it would add reconnects and TLS handshakes to an overload. A paused
process's kernel still acknowledges until its receive buffer fills. So the short heartbeat timeout
applies only on NIO, which lacks the socket option.

## Slow clients

A limit for each connection does not bound memory over 3,000 of them, so clients also share one.
The first version closed whichever client crossed the shared limit. That let a few stalled clients
sit just below it while healthy ones were cut off. It now closes the largest backlog.

## What the client concludes

- **Each attempt has its own request ID.** With one "uncertain" flag, a leader notice that overtakes
  a follower's redirect would turn a later refusal into 11 s of retries and `UNKNOWN`. With separate
  IDs, the late redirect settles its own attempt. A seeded property test checks both directions: a
  result says "started nothing" exactly when every attempt was answered so.
- **The node's clock is a lower bound, and the best one is kept.** Using only the latest sample is
  safe too, but one `Welcome` delayed by a 2 s pause would expire every 1 s start timeout until the
  next sample.
- **An outcome is shared with the open status reads of its group.** Otherwise a slow `PENDING` from
  one node could be reported after `COMMITTED` from another.
- **Only resends are paced.** Pacing new requests too would cap a client's throughput. The rate of
  50 a millisecond for each shard is a starting value, not a tuned one.

## Reconnection time and cost of connections

```sh
mvn -q -pl core/transport -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
export CLASSPATH=core/transport/target/test-classes:core/transport/target/classes:$(cat core/transport/target/classpath)
java io.leglock.transport.TransportBenchmark restart
unshare --net sh -c 'ip link set lo up && java io.leglock.transport.TransportBenchmark partition' # as root
```

JDK 17, loopback, on a 32-core AMD EPYC virtual machine that had other load:

| Mode | Result |
|---|---|
| `restart` | A restarted peer answers 10 to 47 ms after it listens (11 restarts). |
| `partition` | After 0.3 to 7 s of total packet loss, the first reply takes 57 to 445 ms (18 partitions). |
| `clients 3000` | 2.8 KB of heap for each connection, both ends included. Idle, they use 1.2% of a core. |
| `plain 100`, under `strace -f -c` | Three system calls for each batch: one wait, one read, one write. |

`plain WINDOW` and `tls WINDOW DIRECTORY` print throughput, and `ClientBenchmark` in the client's
tests does the same for `LeglockClient`.
