# An overloaded venue

## Problem

Near the hot engine's capacity, commits fell to zero for 300 to 400 ms about once a second, with no
thread stalled. Once the engine's backlog passed the lease, every group aborted. An abort costs the
engine more than a commit: the lock goes into doubt, its lots are released in pieces, and other
RESERVEs wait and are retried. So the backlog grew until the leaders declared the venue silent.

## Changes

1. Adjacent released lots merge, in a primitive list. Their priority queues had been a tenth of the
   engine's profile.
2. An order finds a shortage before it locks any leg, so a retry usually changes nothing.
3. A repeated vote no longer decodes the lock's ledger entry. That decoding had been 13%.
4. A RESERVE that has waited a whole TTL for the engine gets `VENUE_REFUSED`, with no lock or write.
   After a backlog has lasted one TTL, a third of a TTL is enough.

At 240,000 offered, one run each on a busy 32-vCPU host:

| | Committed/s | 100 ms steps under 20,000/s, of the first 60 | Refused as unavailable | Mean log entry |
|---|---|---|---|---|
| Change 2 and a first form of 1 | 151,000 | 10 | 174,825 | 3.5 ms |
| All four | 136,000 | 0 | 1,196 | 7.5 ms |

The collapses are gone. The second run's host was about half as fast, as the last column shows, so the
goodput figures do not compare. A test of change 4 alone on 8-vCPU machines showed nothing, because the
session limit bound first.
