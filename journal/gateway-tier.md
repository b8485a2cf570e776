# The gateway tier

## The problem
Each Java client connected to every lane. 3,000 clients opened 54,000 connections, nothing was batched, and the threads that run Raft and
the leases did the clients' TLS, refusals and notices. At 635c7052, 600 clients on one machine committed 2 to 6% of the peak, and 3,000 on
separate machines 0.6%.

## Options for the hop
| Option | For | Against |
|---|---|---|
| A gateway forwards single attempts, and only the client retries | The gateway has no timers | A failover costs a round trip to each client and its backoff. Every resend after a leader's notice makes a refusal an abort. |
| A gateway calls `LeglockClient`, as HTTP does | No new code | Two thread hand-offs and a future for each group, and the simulation cannot run it |
| **A gateway is an actor with the client's own `Dispatcher`** | One copy of routing and of rule C1. A failover stays between the gateway and the lanes. | Two layers retry, so their retries could multiply |

Only the third was built; the others were rejected on paper.

Retries do not multiply, because a client's repeated attempt joins the open request (rule G2). The first idea was to retransmit under the same request ID. That
is unsafe: the copy can arrive just after a refusal has left, and start the group that the client then reports as refused. The second was to keep a list of attempts for each
request, which a start timeout of a day would fill. So the newer attempt takes over the reply, and the older one is released.

Other calls get no start timeout at the gateway: it does not know the caller's, and an attempt that it held during an outage would turn `NO_QUORUM` into `UNKNOWN`.

## Choosing a gateway
A random pick spreads clients once, but leaves a restarted or added gateway idle, and a rolling restart piles them on the first nodes. Each client
therefore orders the gateways by a rendezvous hash, and keeps trying those that it prefers. Only busy clients keep a standby; see [a gateway's crash](gateway-crash.md).

A paused node used to cost its shards an election. Now it also holds the clients of its embedded gateway, so the old detection (an attempt timeout of 500 ms, and a
Hello timeout of 1 s) would have outlasted the start timeout. A busy client that hears nothing for 100 ms probes, and dials the next gateway after 150 ms more.

## A refused resubmission
With 600 or 3,000 clients and no fault, the audit found `RESUBMISSION_REFUSED`. A run of 635c7052 with 600 clients reproduced it at the first try:

    STATUS by client 197 to C1, sent 1799569029604256, answered 1799569034511073: PENDING
    RESUBMIT by client 197, sent 1799569034521150, answered 1799569035522847: REFUSED NO_QUORUM

The shards had leaders, but answered after about 5 s. A link whose Hello was unanswered for 1 s was not ready, a request with no ready link to its leader was not
sent there, and at its start timeout the client reported `NO_QUORUM`. So a slow link counted as an outage. A gateway's crash would have done the same to every client that needed over
a second to reconnect.

| Fix | Verdict |
|---|---|
| The client remembers the IDs that it saw begin | Unbounded, and another client's ID is still refused |
| Every refusal without a lookup becomes UNKNOWN | Breaks P5: without a quorum, new groups are refused |
| **Refuse only on evidence of an outage, and otherwise wait for the lookup (rule C2)** | Chosen. The leader enforces the start deadline, so a late attempt starts nothing. |

The cost is that a cluster which goes silent is refused after 5 s, and no longer after the start timeout. One refusal without a lookup remains, as documented: the client's own at `maxInFlight`.

## Overload
A gateway cannot refuse for load: only the shard knows whether an ID has begun. Three ways to keep a flood off the leader were weighed.

| Option | Verdict |
|---|---|
| Leaders grant a rate, and gateways refuse the excess | Refuses known IDs (P2), and groups that avoid the full venue |
| The excess is looked up at followers, once they have applied a position that the leader reports | Sound, and free for the leader. Not built. It is the next step. |
| **The excess waits at the gateway, behind a window on each link (`SendWindow`)** | Built. Light accounts and new requests go first. Every refusal still costs the leader a lookup. |

In virtual time, a quiet account's group overtakes 21,808 of a flood of 30,000 (`OverloadTest`). **The window's gain on real processes is not measured.** In
`experiments/gateway-tier/compare window-SIZE`, four accounts send 480,000 groups/s to one shard, beside 30,000 from 2,996 others, on 32 cores:

| Window | Result, one run each |
|---|---|
| None | Audit passed. The others committed 31.8% at a p50 of 157 ms, and 800,000 submissions ended as UNKNOWN. |
| 8,192 | No result: the run passed its limit of 100 s. The one above took 96 s. |

If a repeat shows no gain, remove the window.

## Measurements
One run each, with TLS, on 32 cores.

| | Result |
|---|---|
| The hop at 1,000 groups/s from 100 clients | Gateway to leader and back: p50 0.44 ms, p99 0.97 ms. Client to gateway and back: 0.42 and 0.98 ms. |
| 3,000 clients connect, each to a seed and then to its gateway | 2.3 s. Before pending dials were bounded, and with 16 threads, 3.1 to 3.9 s. |
| Four gateways of four threads at 75,000 groups/s | 5.9 cores, or 79 µs and one write for each group. The skeleton needs 17 µs. |

So gateways now have two threads. That change, and the next, were not measured alone. A client also resent after 500 ms, as it does to a lane. Behind a slow gateway
that doubled the messages, and each resent group needed an outcome, so the leader logged an abort where it would have refused. It now waits 1.5 s, and leaves liveness to its probes.

5,000 seeds of the simulation passed with gateways, and each of the eight mutants of the second hop fails by seed 61.

## The hop of each interface

`leglock benchmark` now compares with a client that passes no gateway. One node, one shard, two venues and the senders shared six cores of a busy machine, with TLS.
The audit passed. Cells are the latency that the interface adds, in ms, in the order of the run. The first step of each interface also warmed it up.

| Step | Added p50 | Added p99 | Control p50 |
|---|---|---|---|
| Java, 20,000/s, twice | 2.4, 0.9 | 4.0, 5.4 | 25.7, 12.6 |
| Java, 500/s | 0.6 | 1.2 | 12.9 |
| HTTP, 3,000/s and 5,000/s | 2.1, 1.2 | 10.4, 3.2 | 17.3, 9.5 |
| HTTP, 500/s | 0.6 | 0.9 | 4.8 |
| FIX, 3,000/s and 5,000/s | 0.9, 3.3 | 2.5, 17.3 | 6.8, 17.4 |
| FIX, 500/s | 1.2 | -1.0 | 10.9 |

The added latency follows the control's, and so the host's steal of 1 to 17%. **The target of 1 and 3 ms is met at low rates for Java and HTTP, and is not shown at high rates.** That needs a quiet machine.
An earlier run, which ended with 24% of steal, had a control p50 of 12 to 128 ms, and its HTTP and FIX steps at 10,000/s were overloaded.

## Failures on the way
- Merging by request ID alone would have given a client with consecutive IDs another group's outcome. The gateway now compares the groups.
- The envelope first held a token's name, so a gateway's token could act as any admin. It now holds the token. Submissions, and halts over HTTP, still go by name.
- A request whose deadline was before the clock's origin got the timer 0, which also meant "no timer", and the gateway looped. The simulation found it in its first seeds.
- The first `REFUSAL` violation with gateways was the simulation's: it duplicated a client's message, which TCP cannot.
