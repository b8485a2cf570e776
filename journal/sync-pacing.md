# Forty venues on one machine: sync pacing and the JIT

## Problem

The first full-size run (`peak.yaml --rate 10000 --duration 60`) had no violation, but committed
84.9%, with p50 84 ms and p99 166 ms against a floor of 22 and 50. Of 600,000 groups, 75,835 were
refused because the log delay exceeded 20 ms.

Every figure here is one run on a 32-core virtual machine on which other jobs used 0 to 16 cores.
They identify causes; they do not rank close alternatives.

## Causes

- **The disk.** A cold venue gets about 800 messages a second, so it synced nearly once per message.
  The 39 of them kept the disk's cache flush busy about 90% of the time, and a group waits for that
  disk five times: three log entries and two ledger writes.
- **The C2 compiler.** The cold venues have the same load, so they reach its thresholds together.
  For about 15 s, at the end of the warm-up, their C2 threads used 10.4 cores while their event
  loops used 3.2.

## Options

| Cold venues' JIT | Ledger syncs | Measured | Committed | p50 / p99 ms |
|---|---|---|---|---|
| C2 | at once | 15 s | 77.9% | 70 / 194 |
| C2 | at least 3 ms apart | 15 s | 81.7% | 71 / 190 |
| C1 only | at once | 15 s | 87.6% | 79 / 153 |
| C1 only | at least 3 ms apart | 15 s | 98.5% | 43 / 82 |
| C1 only | wait 4x the last sync, up to 5 ms | 60 s | 98.6% | 55 / 82 |

In the third and fourth rows the hot venue was also limited to C1. Neither change is enough alone.
The wait is proportional to the last sync, so a venue with a fast disk of its own loses little.
With the 5 ms cap the refusals were nearly gone (181), but 1.3% of groups lost their lease, since a
vote waits for the next sync. The cap is therefore 2 ms, a value that the table does not cover.

The launcher turns C2 off only for venues that expect under 4,000 legs a second. The reference
workload's cold venues expect 6,150, and keep it.

## Wrong guess

A venue's event loop used about 200 µs per wake-up, which looked like a spin on short timers. A
profile showed none: after the context switch (19%) it is flat, with no Java method above 1%. The
number of wake-ups is what costs.

## Later

Both measures were replaced. Pacing moved to the venue's own thread ([wake-ups](wake-ups.md)) and then gave way to [a longer tick](batch-venue.md), and
quiet venues keep C2 with less inlining ([jvm-options](jvm-options.md)).
