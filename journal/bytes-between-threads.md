# Bytes between threads, and the cost of wake-ups

## Problem

Each message was an object graph that one thread built and another encoded. Reusable views need a
weaker contract: a message is valid only during the call that receives it.

## Decision

`Mailbox` carries encoded batches, and its buffers return to the sender. The socket thread copies
outbound bytes without decoding them. It still decodes inbound messages, so malformed input closes
the link before it reaches a lane. The gain of this change alone was not measured.

The router's shorter rounds for loopback (25 µs a write, against 75) are gone, because no deployment
across machines got them. With 39 quiet venues, a round on one machine grows from 1 to 2.9 ms. That
should add about 2 ms to a group; it was not measured.

## Profile

One profile on a shared host, with TLS, 4 venues and 30,000 groups/s, before any view existed. System
calls took 62% of the venue socket thread and TLS 7%. In the load generator, writes and `epoll_wait`
took 43%, and the history about 18%. The client library was left as it was.

## Tried and not kept: a minimum interval between reads

A thread slept until the interval had passed since its last read, or until its deadline. Variants
alternated every 2 s within one run, three times each, with one shard on a loaded host. Figures are cores.

| Venues, groups/s | Interval of the socket thread | Socket thread | Leader lane |
|---|---|---|---|
| 16, 30,000 | None | 0.38 to 0.40 | 0.65 |
| | 200 µs | 0.36 to 0.37 | 0.63 to 0.64 |
| | 450 µs | 0.30 to 0.32 | 0.62 to 0.63 |
| | 200 µs, on all hosts that have no input delay | 0.33 to 0.35 | 0.56 to 0.57 |
| 30, 25,000 | None | 0.53 to 0.56 | 0.66 to 0.70 |
| | 450 µs | 0.43 to 0.47 | 0.66 to 0.68 |
| | 950 µs | 0.34 to 0.39 | 0.62 to 0.67 |
| | 450 µs, and 200 µs on the leader lane | 0.38 to 0.42 | 0.58 to 0.62 |

A thread with sparse input loses, because it wakes twice: followers rose from 0.14 to 0.18 cores.
Each hop should wait half the interval more. Latency was not measured per variant, nor was the peak rate,
so the interval is not in the product.
