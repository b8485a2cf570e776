# More cores for the hot venue: not solved

## Problem

Twice the peak, with 60% of legs on one venue, should commit 99% at p99 62 ms. That venue has three
threads: sockets with the injected delays, the engine, and the ledger's writer.

In a profile, 18% of the engine's samples were first loads of messages that the socket thread had decoded,
and the books took about 22%. The socket thread encodes or decodes each message three times.

## Moving work between threads

`peak.yaml` at 300,000 groups/s with six shards and TLS, on 32 vCPUs. One audited run of 11 s each.

| Variant | Committed/s | p50 / p99 ms | Cores: engine; other threads |
|---|---|---|---|
| `c7b7ceb` | 125,000, 42% | 82 / 912 | 0.76; 0.64 |
| The engine decodes the delay line's bytes itself (`324d50c`) | 128,000, 43% | 75 / 780 | 0.78; 0.60 |
| And the delays on their own thread (`experiments/cpu/filter-thread.patch`) | 139,000, 46% | 68 / 482 | 0.79; 0.38 and 0.39 |

Both are rejected.

- **Wrong guess: decoding costs less than reading another core's objects.** In three alternating pairs at
  150,000 groups/s, the engine went from 0.62, 0.56 and 0.55 cores to 0.61, 0.64 and 0.64. The socket
  thread saved 0.02. The change was reverted.
- The third thread relieves a stage that is not the limit, and one run cannot show that its gain is real.
  It would also have to report its input delay to admission.

At 200,000 offered, `c03a1aa` committed 92.7% at p99 191 ms, with the engine at 0.86 cores. So on this host
the highest rate with 99% committed lies between 150,000 and 200,000. The engine is not the only limit: 26
of 31 cores were busy, 9 of them in the quiet venues and 11 in the coordinators.

## Not built: a participant for each subset of shards

[A later prototype](venue-cost.md#dividing-the-engine) gained nothing. That is the only option which divides the engine's work. Shared books behind one lock would bound its gain
near a factor of three, less what moving their cache lines between cores costs. It needs:

- Several ledgers in the export, the audit and the handling of damage.
- One throttle for each peer venue, shared by all participants.
- A venue SDK whose books are called from several threads.
