# Late locks at a venue that cuts its throttle

## Problem

`chaos.yaml --seed 2` failed in one of eight runs on idle 8-core machines, with 5 locks that ended 6 to 10 ms
past TTL + 2 s. An earlier failure had 14. We first suspected a slow restart, and then a `full_disk` fault of the
same venue. Both guesses were wrong: V01 had cut its throttle to 10 messages a window, and 0.3 s later every
coordinator was cut off. Its locks could end only through its peers, and ended when the throttle did.

Each venue assumed that its peers had its own limit. So V00 filled V01's session with PREPAREs, and its answers
to V01 were rejected. V01 meanwhile sent to V00 at a fiftieth of the allowed rate.

## Decision

A peer heartbeat states its sender's limit. `PeerPacer` sends outcomes first, and queues no message twice.
`throttled-peer.yaml` repeats the two faults nine times. Longest lock in ms, on four machines each:

| Venues | Before | After |
|---|---|---|
| 8 | 1,280, 1,191, 1,120, 1,067 | 536, 645, 602, 664 |
| 5 | 1,338, 1,558, 1,221, 1,606 | 516, 1,244, 537, 684 |

Exempting outcomes from the throttle would have weakened it, and was not tried.

## A second fault

One run after the change still broke P3. Three RESERVEs had waited 3.3 s in a leader's backlog for the new
limit, and then locked for up to 3 ms. `VenueLink` now drops a queued RESERVE whose lease has ended.
A network can delay a RESERVE just as long, and an idle venue then still locks until the RELEASE that follows it.

## Stale messages

The first change was not enough: one of four further chaos runs had 15 locks that ended 39 to 66 ms late. We
assumed too many locks for the throttle. The ledgers of ten more runs showed the opposite: 9 locks took 1,465 ms,
although their peer had known each outcome since 50 ms. V01 had asked about some 100 locks, the shard had then
ended most of them, and their answers still filled the peer's queue.

So the outcome that was queued last goes first, and a repeated request moves its answer to the front. A venue
also sends no unrequested report of an adopted outcome to a backlogged peer. Longest lock in ms, ten machines each:

| Variant | `throttled-peer`, 5 and 8 venues | The same faults in `chaos --seed 2` |
|---|---|---|
| First in, first out | 598 to 1,400 (nine runs) | 401 to 1,465 |
| Outcomes last in, first out (chosen) | 558 to 720 | 411 to 1,104, and once 1,882 (16 runs) |
| Every message last in, first out, and retransmissions to backlogged peers | 552 to 940, and once 1,732 | Not run |

Ten more chaos runs were void, because we deleted their data too early. All the others passed. The 1,882 ms shows that little margin is left when both venues of a group are in doubt.
