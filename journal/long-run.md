# A 3 s dip in the 10-minute run

## Problem

At about 569 s of a run at 150,000 groups/s, the hot venue's engine fell behind for 3 s. It had seen
about 85 million groups. The run recorded neither collections nor steal time, so **its cause is not
proven.** We first blamed the host. [The client history](#the-client-history) now fits better.

## Candidates

On 8-vCPU machines. The long run had one coordinator node, 3 shards and 6 venues at 70,000 groups/s, so
each shard grew about as fast as at peak. We stopped it after 850 s and 60 million groups, with no audit.

| Candidate | Test | Result |
|---|---|---|
| A cost in the engine that grows or falls due: checkpoints, segments, verdict pages, fragmented books, an overflow | A driver fed one `VenueEngine` with a real ledger 108 million groups in simulated time, and released 1% | Each 150,000 groups took 122 to 402 ms after the first, through 284 segments. No spike. |
| A full collection | GC logs of the long run | None in any process. The hot venue's old generation reached 33 of 256 MiB. |
| The same | `jcmd GC.run` on the hot venue under load | A 64 ms pause, and normal service within 200 ms |
| Deoptimization at a first overload | Twenty 25 ms pauses of the hot venue in a row, with `PrintCompilation` | No C2 method was invalidated |
| An index merge | The merge schedule, by arithmetic | Large merges fall at 5.3 and 11.0 million groups per shard, and none near 14.5. Neither caused a dip in the long run. |
| **The host** | `vmstat` beside the long run | For 475 s there was almost no steal time, and every 5 s committed over 99.6%. Then steal reached 18 to 31% for 4 s, and that interval committed 87%. Steal and dips both kept recurring from then on. |

## Changes

A report now has `cpuSteal` for each second and `memory` for each 10 s, so the next such dip can be
attributed.

The GC logs showed two smaller costs of the parallel collector, which the hot venue and the load
generator use:

- Their first six or seven collections each copied all start-up data again, and took 7 to 13 ms against
  2 to 4 later. Objects are now tenured at their second collection. In one pair of runs, the hot
  venue's third to sixth collections took 7 to 15 ms before, and 2 to 5 after. Its first two took 16 and 8 ms
  before, and 21 and 16 after.
- The survivor spaces shrink when little survives, and a backlog can then overflow them. The hot venue's
  old generation grew by about 40 KiB per collection in steady state, but by 18 MiB over the period with
  dips. That venue now keeps their size.

## The client history

A disk probe beside a later run showed dirty pages growing by 12 MB/s, with no writeback. They were the load
generator's history, which it never synced. When 1.1 GB of it was written at the end of that run, a 4 KiB sync
took up to 450 ms. This machine's `vm.dirty_expire_centisecs` is 600 s, and the history starts 30 s before
the measured period. So the kernel would write 7 GB at about 570 s, which is where the dip was.

The history is now synced every megabyte, on its writer's thread. Dirty pages stay under 20 MB. The next
10-minute run (`91418d1`) had no dip at 570 s, and committed 99.95% with p99 61.5 ms and p99.9 78.5 ms. The two
before it had 99.0% and 71 to 93 ms, but other hosts, so the change has no clean figure of its own.

In that run, p99 rose by about 5 ms for 10 s at 200 and 430 s, when large merges fall due, with 99.9%
committed. Its worst 10 s committed 99.3%, while other tenants took 3 to 5 cores.

Two runs of `43629de` also had no dip at 570 s. The first committed 99.84% with p99 75 ms; its worst 20 s had 4 to
8 cores of steal. We started the second because the host had become quiet, and it committed 99.44% with p99 65 ms.
It had several stalls of up to 0.5 s between 75 and 113 s, with little steal and mostly `LOG_DELAYED` and
`VENUE_CONGESTED` refusals. No large merge was due. **Their cause is unknown.** No disk probe ran, and a build had
left unsynced files two minutes earlier. Every 30 s after the first 120 committed 99.7% or more.
