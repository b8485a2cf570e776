# Account limits, and final answers after a partition

`ShardAnswersEndToEndTest` reproduces each fault on real processes.

## A rate over many shards

Each shard enforced its share of `maxGroupsPerSecond`. With six shards, a limit of 1 admitted six groups
at once, and a limit of 5 refused a steady 2.5/s whenever two IDs in a row hashed to one shard. No
division of a small rate can fix both.

| Option | Why not |
|---|---|
| Count at the gateway or the client | The Java client talks to the leaders directly, and an account can use many clients |
| Route an account's groups to one shard | Changes the stored hash, and the busiest account is 12% of the load |
| Shards gossip their counts | A burst is over before the gossip arrives |
| Shares for high rates, permits for low ones | Two mechanisms, to save one round trip |
| **One shard counts each account, and the others ask it for a permit** | Chosen |

This departs from the design's "no shard talks to another". The cost falls only on accounts with a rate
limit: one round trip between coordinators, and a refusal while the counting shard has no leader.

The count is not replicated. A new leader assumes that its predecessor granted every permit earned so
far, so a failover can refuse a group early but never lets a second burst through.

## Notional

The check used limit prices, and a sell's limit is a lower bound: two sells at 0.01 executed 199,940
under a limit of 1,000. The leader holds every fill before it decides, so it now checks those as well.

## Submissions at a partitioned leader

A leader without its peers proposes BEGINs that never commit. Their clients cannot accept a refusal
afterwards, and the next leader refused every retry because the start timeout had passed. So they waited
10 s and reported UNKNOWN.

A linearizable NOT_FOUND after the deadline is not enough: a delayed attempt could still be logged by a
node whose clock is wrong. Logging an abort for every late request would turn an overload into log and
archive work. So only a client that has had an unanswered attempt asks for a logged abort.

## The end of the feed

Any replica that had once caught up answered `atEnd` from its own archive, so a partitioned one hid
reported outcomes. The last page is now a linearizable read at the leader. A cursor beyond the archive,
which only a restore can cause, is an error; before, it read as the end.
