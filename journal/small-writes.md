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
| Coalesced wake-ups | Not adopted: see below. |
| Calling the TLS engine directly, without `SslHandler` | Not built. The profile bounds it at about 7%, for a second implementation of TLS closure and key updates. |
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
mechanism. Try the patch again if the full load still lacks cores after that.

In a profile of such a run, the real gateway thread took 46 µs a group: `send` 23%, `epoll_wait` 15%, `recv` 9%, BoringSSL 13%, and the gateway's own logic 13%.

So most of the cost is the kernel and TLS, and what remains is to send fewer writes: see [write pacing](write-pacing.md).
