# Handshakes off the actors' threads, and threads shared by clients

## Problem

A lane accepted its own connections and did their TLS handshakes between Raft heartbeats. A burst of 3,000 caused an election. At a connection limit the process
closed the oldest connection of the largest token, whose client then reconnected and closed another. Each Java client also had a thread, a selector and a 256 KiB
read buffer of its own.

## Telling a server from a client before the handshake

Both use one port, and the role arrives only after the key exchange, which is the cost to bound.

| Option | Verdict |
|---|---|
| A second port for clients | Rejected: it changes every seed list and firewall. |
| Priority by source address | Rejected: on one machine, or behind a proxy, all have the same. |
| A limit on open handshakes | Rejected: a distant or stalled client holds its slot for seconds, and uses no CPU meanwhile. |
| **A mark in the ClientHello's server name, and a paced queue for the rest** | Chosen. Each queued key exchange is followed by a pause of its own duration. |

The mark was first a constant, with which any program could skip the queue. It is now a hash of the venues' CA key, which every server has and no trader gets.
Penalizing the source address of a false mark was rejected, since servers and clients can share an address.

Dials run on the same threads. Otherwise the clients of a crashed gateway would stall the other clients of their thread while they reconnect.

## Results

An idle TLS cluster of three nodes had three cores. From a fourth, 3,000 ClientHellos arrived at once at one lane, four times.

| Build | Bursts after which that lane's shard had a new term | Seconds until all were answered |
|---|---|---|
| 0.4.0 | 4 of 4 | 0.2 to 0.3 |
| `0e0fcfe4` | 0 of 4 | 0.9 to 1.4 |

`ManyClientsBenchmark` runs both ends in one process, which on four cores has one handshake thread. It connected 3,000 clients in 5.0 s, and a venue in the midst of them in 34 ms.
On 32 cores, the 3,000 clients of `full-size` connected in 3.1 to 3.9 s.

A fifth of the handshake thread's time is the post-quantum key exchange, which stays. Netty also compressed each certificate by default, for 3.5% of that time, which is now off.

## Shared event threads

An `EventThread` keeps a queue of the hosts that had an event and a sorted set of their deadlines, so an iteration costs nothing for an idle host. A client has one
tick a second, on a grid of 20 ms. A gateway thread visits all its connections only in its tick, every 200 ms.

## Distant clients

The 500 ms connect timeout suits servers, where a new attempt replaces TCP's backoff after a partition. A client 520 ms away never connected. Clients and tools now
wait 2.5 s, and each connection's TCP user timeout grows by six of its round trips. In `experiments/gateway-tier/distant-client`, `submit` connects over 520 ms, moves to its gateway and commits a group in 5.6 s.

## Wrong guesses

Near the descriptor limit, ending the oldest open handshake seemed enough to let nodes in. With 1,900 clients against three nodes at `ulimit -n 1024`, it ended
11,000 handshakes on one node, each the next to be served. A queued handshake now stays, and the newest is closed.

Netty's `ManualIoEventLoop` does not reject a task after it has terminated. A host that was started on a closed thread waited for ever, so `EventThread` checks for itself.

## HTTP and FIX

They still do their handshakes on their own event loops. At a limit they used to close a connection of the largest token. Closing the new socket instead would give no reason, and let idle
sockets keep everyone out. So a sixteenth of a listener's sockets stays open to connections without a token, which evict only each other, and the limit applies when a token is shown.
