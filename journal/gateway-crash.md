# A gateway's crash

## Problem

A crash cost 5 s or more of normal service. `experiments/gateway-restart/run` showed the slowest answers growing by one second each second: they were the groups of the crash's
first moment, whose clients still waited for a connection.

## Causes

1. **750 clients share the handshake threads of one load process.** A handshake costs the dialer 1.4 ms, of which the key exchange is 27% and the certificate path 21%. The handshakes
   interleave, so none ends early, and the busiest client waits as long as an idle one.
2. **The clients doubled their own queue.** A dial that is pending for 250 to 500 ms is followed by one to the next candidate, which suits a paused gateway.
3. **Most clients returned within two seconds of each other,** by their timers of 2, 4 and 8 s, to a JVM that had compiled nothing.

## Options

| Option | Verdict |
|---|---|
| A standby for every client | Rejected: 10,000 clients would need 20,000 descriptors in one process. |
| **A standby from 20 requests a second** | Chosen. At the peak, 875 clients have one, with 85% of the traffic. The client moves after one Hello, since the standby may have failed too. |
| **No second dial while the process works through its own dials (`DialBacklog`)** | Chosen. It requires recent progress, so peers that do not answer still get the second dial. |
| **Up to eight handshake threads, not four** | Chosen, and not measured. It is still one for each four cores. |
| **Returns at a random time within 30 s** | Chosen. The restarted gateway gains about 6% of its share each second, like the ramp of a warm-up. |
| A gateway that tells clients when it is warm | Not built. Its feedback would lag a burst of returns. |
| An idle warm-up, as nodes have | Not built. A gateway cannot tell an idle cluster from one whose clients have not returned, so it would compile beside loaded nodes. |
| Classical key exchange only | Rejected: it would save under a fifth. |

## Results

One of two gateways is killed, with 1,500 clients at 20,000 groups/s for 22 s. One node, four venues and the load shared six cores of a busy machine, so the load had one handshake thread.
These are all runs at this rate, and every audit passed. Two earlier runs of the first row at 30,000 groups/s were overloaded before the crash.

| Build | Committed | Slowest answers after the crash | Cores of steal, of 32 |
|---|---|---|---|
| Before | 94.8% | 4.1 s. No displaced client was answered for 2.4 s. | 2.9 |
| Standby, gradual return and paced reads | 96.9%, 94.5% | 4.2 and 4.1 s, for the clients without a standby | 3.5, 3.1 |
| Also no second dial | 99.1% | 2.3 s | 1.9 |

The runs are few and the steal differs, so they show the direction only. The restarted JVM competed for the same six cores, and raised everyone's p50 for about 5 s.
