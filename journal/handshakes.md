# Handshakes after a restart

In a TLS cluster of 180 nodes and 114 venues, each on its own one-core machine, 8 venues and 12 nodes
lost power. A restarted venue ended its restored locks 7 s after it listened, and P3 failed.

## Reproduction

`experiments/handshakes/ReconnectBenchmark.java` starts a real venue on one core. One JVM on 14 other
cores hosts its 293 peers, with the real transport and their own certificates. It reports the time
from listening until every peer has received a message, and the connections that are open by then.

```sh
leglock cluster init --dir CLUSTER --hosts HOSTS --scenario SCENARIO --tls # hosts in 127.2.0.0/16
javac -proc:none -cp 'NEW/lib/*' -d classes experiments/handshakes/ReconnectBenchmark.java
venue="leglock venue --config CLUSTER/hosts/HOST/cluster.yaml --name V106"
taskset -c 18-31 java -DsendIntervalMs=100 -cp 'classes:NEW/lib/*' io.leglock.transport.ReconnectBenchmark \
  CLUSTER 106 "taskset -c 16 OLD/$venue" "taskset -c 16 NEW/$venue"
```

The peers run no protocol and the venue has no restored locks, so there are no ballots or replay
pages. **The old build needed 2.6 to 4.3 s here, not 7 s.** Only the fault test can show that P3 holds.

## Wrong guesses

| Guess | Finding |
|---|---|
| The JDK's TLS costs tens of milliseconds for each handshake | The transport already uses BoringSSL. Only the certificate path is verified in Java. |
| A one-core venue has only C1 | That applies to a local cluster. With C1 alone, reconnection is faster. |
| Timeouts discard handshakes | No connection failed in any run. The kernel meets the 500 and 700 ms timeouts without the process, and a handshake has 10 s. |
| Pacing the dials removes the duplicates | Alone, it removed 20 of 180. A trace of each iteration then showed the first cause below. |

## Causes

1. **The epoll listener accepted one connection in each loop iteration.** On NIO it accepts 16. Each
   connected peer makes iterations longer, so the accept queue drained more slowly under more traffic.
   The listener now has an allocator that continues for up to 16 accepts.
2. **The venue dialed all 180 nodes while their connections waited in its accept queue,** because it
   asks every shard for a replay, and every replica after 250 ms. That made 473 handshakes for 293
   peers. A flush now starts one dial while an accepted connection is unidentified, and otherwise
   eight. A limit on concurrent dials was not built, since dead or paused peers would occupy it.

## Results

JDK 17, on a 32-core virtual machine with a load average of 4 to 10. The peers had the old transport.
Old and new ran alternately. The first start of each series also warms the peers, and is in parentheses.

| Peers that send | Venue | Milliseconds | Connections |
|---|---|---|---|
| 293, every 100 ms | Old | (3,107) 3,028, 3,388, 3,195 | 472 to 473 |
| | **New** | 2,278, 2,276, 2,440 | 328 to 330 |
| | New, with no C2 for `sun.security` | 2,174, 2,033 | 326 |
| 293, every 10 ms | Old | 4,167, 4,348, 3,916 | 472 |
| | **New** | (2,423) 2,416, 2,385, 2,453 | 328 to 331 |
| | Only batched accepts | 3,026 | 461 |
| | Only one dial for each flush | 4,130 | 452 |
| 90 leaders, every 50 ms | Old | (1,042) 1,125, 935, 1,034 | 186 to 270 |
| | **New** | 1,061, 1,109, 1,110 | 104 to 113 |

With only the leaders sending (`-DleadersOnly=true`), the change gains no time.

Exploratory runs, in milliseconds, at 100 ms unless stated:

| Venue | 293 peers | 90 leaders |
|---|---|---|
| Old, at 200 ms, until connected instead of answered | 2,821, 2,591, 2,596; profiled 3,149 | |
| Old | 3,259, 2,718, 2,710, 3,081 | 1,488, 1,099 |
| Only one dial for each flush | 2,721; traced 3,748, 2,910; C1 alone 2,336 | 1,280 |
| Only batched accepts | 2,152 | |
| New | 2,030, 2,245; profiled, with new peers 2,176 | |
| New, without Netty's delegated TLS tasks | 2,253 | |
| New, C1 alone | 1,549 | |

## What remains

The target of 2 s is missed. The core is busy throughout: the two compilers take about 45% of it, the
certificate path 24%, and BoringSSL's handshake 4%.

Verifying 180 certificates in a new JVM with C1 alone took 300 ms with the JDK, 569 ms with Bouncy
Castle and 465 ms with Amazon Corretto Crypto Provider 2.5.0, and 586 ms with the JDK and both compilers.
The native provider needs only 0.2 ms for each but 430 ms to load, so it was not adopted.

C1 alone meets the target. It was not adopted, because the steady state would lose C2.
