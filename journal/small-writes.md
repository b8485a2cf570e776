# The cost of one small read and write

With 3,000 clients nothing batches on a trader's connection. Each group is one TLS record in each direction, at the client and at the gateway.

`ManyClientsBenchmark` runs one thread of clients against one gateway thread over loopback, with messages of about 150 bytes. The machine was shared, with a load average of 20 to 40.

| Clients; requests/s | Client thread, µs a request | Gateway thread | Round trip, p50 / p99 µs |
|---|---|---|---|
| 190; 9,400 | 45 | 30 | 105 / 260 |
| 3,000; 20,000 | 35 | 30 | 125 / 800 |
| 750; 25,000 | 31 | 25 | 130 / 1,100 |
| 750; 37,500, profiled and nearly saturated | 26 | 24 | 7,000 / 23,000 |

The cost does not grow with the connections. The client's figure includes a timer for each request. Both ends of a connection together take 9 KB of heap.
At 150,000 groups/s, expect about 4 cores at the gateways and 4 in the load generator on such a machine.

## Profile of the gateway thread

| Part | Share |
|---|---|
| Kernel: `send`, which on loopback includes the receiver's TCP input and wake-up | 35% |
| Kernel: `recv` and `epoll_wait` | 14% |
| BoringSSL and its JNI calls, of which AES is a tenth | 17% |
| Netty: pipeline, `SslHandler`, buffer pool | About 22% |
| Frames, routing and codecs | About 12% |

No method has over 3.3%.

## Options

| Option | Result |
|---|---|
| No heartbeats on a trader's connection | Adopted. By count, they would have been up to 5 writes a second from each end, against 50 of requests. |
| Counters published once for each turn; reads left enabled while up to 4 KB wait for the input budget | Adopted, and not measured alone. They remove three shared atomic updates from each request, and two `epoll_ctl` calls from each deferred one. |
| Coalesced wake-ups | Adopted for busy threads: see below. |
| Calling the TLS engine and the socket directly for a small write (`DirectWriter`) | Adopted. Relative to the kernel's and BoringSSL's samples, it saved 3% of the gateway thread and 6% of a client thread, in one pair of profiles. Switched each second on saturated cores, it showed no gain. |
| The same for reads | Not built. The profile bounds it at 4%, for a second implementation of TLS closure and key updates. |
| Huge pages for `malloc` (`glibc.malloc.hugetlb=1`) | No gain: BoringSSL had 13.9% of the gateway thread with them, and 13.5% without. |
| Kernel TLS, or an own record layer | Not built. Netty's BoringSSL binding has no supported export of the traffic keys. |

At 50 groups/s, each end of a trader's connection also sends 0.37 bare ACKs for each data segment, when the 40 ms delayed-ACK timer expires.

## Coalesced wake-ups

With `experiments/write-pacing/coalescing.patch`, a thread with more than one frame for each interval reads only once in each interval.

In the benchmark the gateway gained nothing: 30.2 and 30.1 µs without it, and 27.2 and 30.5 at 500 µs. The benchmark answers at once, and has its cores to itself.

Real processes did gain. One audited run had 200 clients, 7,000 groups/s, one gateway thread and one shard on four cores, and changed the variant each second:

| Interval at gateway and clients; at nodes | Gateway, µs a group | Clients | All lanes | p50 / p99 ms |
|---|---|---|---|---|
| **None** | 52 | 63 | 77 | 36.2 / 57.6 |
| 0.5 ms; none | 45 | 56 | 72 | 37.2 / 59.0 |
| 1 ms; none | 40 | 52 | 71 | 38.2 / 60.1 |
| 0.5 ms; 0.5 ms | 43 | 54 | 65 | 38.2 / 60.2 |
| 1 ms; 1 ms | 40 | 52 | 62 | 41.2 / 63.2 |

So 0.5 ms at gateway and clients saves 12% of their CPU and costs 1 ms, which is the hop's whole allowance. Fewer, busier gateway threads batch in the same way with no
mechanism. It was rejected at first, until the full load still lacked cores.

In a profile of such a run, the real gateway thread took 46 µs a group: `send` 23%, `epoll_wait` 15%, `recv` 9%, BoringSSL 13%, and the gateway's own logic 13%.

## At full size

`full-size` with 3 shards and no faults ran on a quiet machine of 32 cores, and changed the variant each second (`experiments/write-pacing/full-size.patch`).
Every audit passed. Cells are the cores of the gateway threads; of the client threads; p50 / p99 in ms. A fourth run lost 2.3 cores to steal and committed 58%.

| Read interval at gateways and clients; at nodes and venues | 120,000/s, 10 client threads | 120,000/s, 5 client threads | 150,000/s, 6 client threads |
|---|---|---|---|
| None | 4.71; 5.14; 54 / 79 | 4.48; 4.35; 57 / 83 | 4.73; 5.00; 76 / 105 |
| 0.5 ms; none | 4.20; 4.69; 51 / 76 | 4.12; 4.16; 52 / 77 | 4.53; 4.92; 73 / 118 |
| 0.5 ms; 0.5 ms | 4.11; 4.61; 60 / 85 | 4.09; 4.17; 60 / 86 | 4.44; 4.84; 70 / 100 |
| 1 ms; 0.5 ms | 3.75; 4.33; 55 / 79 | 3.65; 4.01; 56 / 80 | 4.19; 4.68; 72 / 101 |
| 0.5 ms; 0.5 ms, and a trader's writes 4 ms apart | 3.90; 4.48; 58 / 83 | 3.82; 4.01; 57 / 82 | 4.22; 4.70; 73 / 106 |
| The same, and writes to and from lanes 1.5 ms apart | 3.97; 4.52; 59 / 84 | 3.81; 4.04; 58 / 82 | 4.37; 4.73; 75 / 108 |
| Committed in the whole run | 99.5% | 99.6% | 96.0% |

- **Chosen: 1 ms at gateways and shared client threads, above 7,000 reads a second (`ReadPacer`).** It saves 11 to 20% of the gateways and 6 to 16% of the clients. Lighter threads keep the short hop.
  That combination was not a row of its own.
- **Latency did not rise,** and on six saturated cores it fell from 47 to 42 ms. A likely reason is that the kernel moves a thread that a socket wakes to the core of its waker. That was not measured.
- At nodes, the interval saved 4 to 15% of the venues' socket thread, and its effect on latency had no consistent sign. It stays off.
- **Half as many client threads saved 15%.** The load generator now has one for each 20,000 groups/s, which leaves a margin for faults.
- **A wrong guess: that the count of writes decides.** Spacing them by 4 ms removed a tenth of the machine's segments, but only 5 to 7% of the gateways' time and 3% of the clients'.
  A reply and its push already share a write, and a gateway has 0.72 writes for each group, those to lanes included.

**Half of the CPU time is out of reach with this design.** The kernel has 43% of a gateway thread and BoringSSL 14%, which is the skeleton's whole 17 µs. The rest is flat: no method has over 1.5%, and
the largest are first touches of a connection's cold objects. The copies between threads are 16% of a node's venue socket thread, and were left.

With one busy client, an embedded gateway takes 6 µs a group, against 14 on the lane (50,000 groups/s, one shard). 7% of that is in `GatewayActor.onRequest` itself. A wrong guess was that
its cast contends with the lane for the JVM's type check cache: testing the class first changed nothing.

That thread saturated only in overload. At 100,000 groups/s on six starved cores, it spent 47% of its time on the timers of its waiting requests, and committed nothing. The audit found 12 refused
resubmissions, probably because a gateway that is silent for 5 s counts as an outage. With the leaders' overload shed at the gateway and at most 1,024 timers in each poll, one repeat passed the audit,
and still committed only 4%. The two changes were not measured apart.
