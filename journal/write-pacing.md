# Spacing small writes by the measured round trip

## Problem

[Write rounds](packet-rate.md) delayed a host's next small writes by 1 ms for each one that it had sent, up to 3.5 ms. The constants came from one overlay
network. On loopback they added 4.4 ms to a group at 2,000 groups/s, and on a slower overlay they still overloaded it. They also could not serve a gateway
thread, whose 750 connections would all wait for one round.

## The rule

A write under 16,000 bytes leaves at once, unless its connection's last write left less than half a round trip ago. The spacing stays between 0.5 and 5 ms.
Replication is exempt, since it batches by itself.

A `PING` joins at most every eighth write, 20 ms apart. The `PONG` joins the peer's next write, and adds the time that it was held. The first prototype sent
each `PONG` at once, which would have been a third packet for many of a trader's requests. The sample includes the time until the peer's thread reads, which
TCP's own estimate does not, so a busy or sleeping peer also gets fewer writes.

## Options

`experiments/write-pacing/variants.patch` changes the rule each second of one audited run, with TLS and one shard. All processes shared four cores of a busy
machine, with only the C1 compiler, so **compare only within a column**. Cells are the medians of each 100 ms step's p50 and p99 in ms, and TCP segments a second.

The overlay is emulated: a 3 ms round trip, behind one queue that takes 100 µs for each packet.

| Rule | Loopback, 8 venues, 2,000/s | Overlay, 8 venues, 4,000/s | Loopback, 4 venues, 100 clients, a gateway, 5,000/s |
|---|---|---|---|
| Rounds | 45.6 / 70; 13,300 | 227 / 294; 9,800; **61% committed** | 52.8 / 78; 20,500 |
| No spacing | 41.4 / 67; 16,600 | 271 / 371; 10,000; **53% committed** | |
| Half a round trip | 43.0 / 68; 14,900 | 92 / 114; 7,800; 97% | 47.0 / 74; 22,900 |
| A whole round trip | 43.9 / 68; 14,300 | 89 / 110; 6,500; 97% | |
| **Half, at least 0.5 ms** | 42.0 / 66; 15,900 | 90 / 113; 8,700; 97% | 47.8 / 73; 23,400 |
| Half, at least 1 ms | | | 49.6 / 74; 22,400 |

Each rule that follows the round trip holds where the constants collapse, and gains 2 to 6 ms on loopback. These runs cannot separate those rules from each other.
A whole round trip is slightly better on the overlay, and half is slightly better on loopback. An earlier prototype on 15 cores found the same.

## The lower bound

Busy cores lengthen the round trip, so the runs above say nothing about an idle machine. There it is 0.1 ms, and nearly every `Submit` from a gateway thread to
a lane would be a write of its own. `ManyClientsBenchmark` with a few clients models those links: 9,400 requests a second, as one of 16 gateway threads has at the peak.
Cells are µs of the answering thread for each request, and the round trip's p50 in µs, with both directions spaced.

| Lower bound | 3 links | 6 links |
|---|---|---|
| None | 30.5; 127 | 31.2; 133 |
| 0.25 ms | 29.1; 354 | 30.3; 142 |
| **0.5 ms** | 25.2; 493 | 28.9; 281 |
| 1 ms | 17.5; 922 | 22.8; 642 |
| Rounds | 12.2; 2,166 | 17.3; 2,386 |

The gateway's hop may add 1 ms at p50, and a busy client has two such links in its path. So 0.5 ms is the largest bound that fits. Fewer gateway threads or
fewer shards raise each link's rate, and save more than a longer bound would.

## Not measured

No variant ran at 150,000 groups/s, or on separate machines. The emulated overlay spends no CPU on a packet, and a real one does.

## Later

On separate machines a whole round trip [gained](scaling-curve.md#spacing-writes-further), and replaced half of one.
