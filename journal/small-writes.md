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
| Coalesced wake-ups: a busy thread reads at most every 250 or 500 µs (`experiments/write-pacing/coalescing.patch`) | **No gain at the gateway**: 30.2 and 30.1 µs without, 31.0 and 31.1 at 250, and 27.2 and 30.5 at 500. It added 0.2 to 0.9 ms. The client gained a quarter, from its timer, which the load generator already rounds. The guess that wake-ups dominate was wrong. |
| Calling the TLS engine directly, without `SslHandler` | Not built. The profile bounds it at about 7%, for a second implementation of TLS closure and key updates. |
| Kernel TLS, or an own record layer | Not built. Netty's BoringSSL binding has no supported export of the traffic keys. |

At 50 groups/s, each end of a trader's connection also sends 0.37 bare ACKs for each data segment, when the 40 ms delayed-ACK timer expires.

So two thirds of the cost is the kernel and TLS, and what remains is to send fewer writes: see [write pacing](write-pacing.md).
