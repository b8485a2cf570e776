# A credit limit over many shards

Under a limit of 1 million a group, one token traded 120 million. A limit for each date must hold although an account's
groups hash to every shard, and must not add a round trip to ordinary groups.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One shard counts, and grants a permit for each group, as for rates | A round trip and a log entry for every group, and the count must survive a failover |
| Fixed shares | With six shards, no group above a sixth of the limit could trade |
| One shard owns the limit and lends it | The first group of each account and day waits on every other shard, and the owner's outage stops all |
| **Equal shares, with transfers between any two shards** | Chosen |

## Decisions

- **The check is at the COMMIT decision.** A sell's fills exceed its limit price, and every execution follows a COMMIT of the leader that
  holds the fills. So ballots and inherited groups need only a refund. The estimate at admission is the leader's own, and may be lost.
- **The log has the amounts.** No replica reads its config or its markets to apply an entry.
- **Transfers are totals.** A lost report strands credit only until a repeated request makes the donor report again.
- **Lowering is not local.** With 100 on two shards, of which one has used 50, a limit of 60 leaves the other a share of 30: 80 in all.
  A recovery has the same shape, since it restores the use and loses transfers. One mechanism serves both: a new epoch without
  transfers, in which a shard commits once all others have reported no deficit.
- **Dates are pruned by count.** Pruning by the clock would delete today after one wrong reading, or block every date for good.
- **The lower shard number wins** when two shards wait, or each would keep half and both groups would fail.

## Cost

`LeaderBenchmark` with `CREDIT_LIMITS` against none, 3,000 Zipf accounts, 100 groups/ms, alternating rounds of 60 ms in one JVM. Each figure is the
median ratio of the thread's CPU time in one JVM. The machine had a load average of 40 to 110, and the leader took 13 to 15 µs a group
without a limit. Its thread sleeps after each step, so its caches were cold.

| Version | Leader | Follower |
|---|---|---|
| An object for each counter, and a hold that lasts until the COMMIT is applied | 1.22, 1.25 | 1.33, 1.34 |
| Used amounts in one primitive map, the first charge in the group's row, and the leader's own sum | 1.20, 1.16 | 1.21, 1.21 |
| Prefetching of holds and counters | 1.18, 1.11 | 1.19, 1.16 |

The target of 5% is missed in this measurement. I expected the arithmetic to dominate, but it is under 2% of the profile. The rest is
about seven dependent cache misses for each group: the account's map entry, its array and position, the hold, and the replicated counter.
Flat arrays with the hold inside the leader's row would remove about half. The leader allocates about 20 more bytes a group.
The full-size run with limits has not been measured on a quiet machine.

## Under faults

`full-size-limited.yaml` at 3,000 groups/s, with 60 accounts of 15 million each on a saturated machine: the audit passed, and the fullest
account reached 99.9995%. The limit refused 31,378 groups and aborted 7 at their fills, with 5,524 requests between shards.
