# Roles, the owner of a halt, and the record of refusals

A token either traded or was an admin. A drop-copy reader could trade, whoever could halt could create tokens, and a trader could not stop
its own strategy. A refusal by a limit left only a counter. Except where a figure is given, the options were compared on paper.

## One rule

The binary gateway, the HTTP routes, FIX and the lane each combined `admin`, `gateway` and `allowsAccount` in their own way. `allowsAccount` is now private,
so that no caller can check the account and forget the role. All use `Grant.isAllowed`. `CallAuthorizer` maps binary requests to it on both hops, and
an unlisted request type needs an admin. HTTP read the kill switch with the gateway's token. It now forwards the caller's, so the leader filters the reply.

A list of permissions for each token would be more general, but the owner of a halt needs an order, and four roles give one.
In the config, `role` stands beside `admin` and `gateway` and is absent for old tokens, so that stored revisions keep their hashes.

## Who may lift a halt

| Option | Result |
|---|---|
| Compare with the author in the history | The history is bounded, a token's name can be reused, and a trader's second "on" replaces the author. |
| A second switch for each account, for traders | The cleanest meaning: risk's lift would leave the trader's halt. `Halt` is in the client's API and in backups, and the account is its key everywhere. |
| Ignore a trader's "on" while risk's halt is on | A lift that risk sent earlier would end a halt that the trader had seen confirmed. |
| **Store the highest role that set it** | Chosen. Each "on" still raises the ID, so no earlier lift applies. It costs one log command and one list in the snapshot. |

A halt with no stored owner is an admin's, which covers old data and `recover`. An admin's halt keeps its old log code.

The halt protocol had trusted its callers. Opening it to traders needed four more guards:

| A trader could | Guard |
|---|---|
| Send `ON_WITH_ID` with 2^63 - 1, and overflow the next ID | A bound on a trader's IDs |
| Use the call ID of risk's idempotency key first, so that risk's halt counted as a duplicate | The leader sets a bit in a trader's call IDs |
| Evict risk's changes from the history of 10,000 | The author with the most changes loses its oldest |
| Fill the leader's callbacks, so that risk's halt got `OVERLOADED` | 200 requests a second for each token of a trader or a reader |

The first bound was a constant, for every role but admin. That was wrong: a trader could raise one shard to the constant, after which the other shards
rejected the second round of each later halt, also of risk. The bound now grows with the clock, and applies to traders only.

## The record of refusals

| Option | Result |
|---|---|
| A log line or a metric | Risk has no access to the nodes, and an account label is unbounded. |
| A ring in each gateway | A list would need every gateway, and each restart loses its part. |
| A ring in the leader's memory | Each failover or rebalance loses it, and an empty list then looks like no refusal. |
| An outcome in the archive | A refused ID must stay free, and a flood would fill the disk. |
| **A log command at a bounded rate, into a bounded table** | Chosen. |

In `RoleTest`, 10,000 refusals of one account in 2 s become at most 30 log commands, whose counts sum to 10,000, and another account's single record stays.
Past the queue's bound, a refusal costs one map lookup and one increment. The leader's CPU time under a flood was not measured.
A list shows only applied records. Merging the waiting ones would show a record up to a second earlier, and could then lose it.

## A venue's state

The config says whether a venue is closed or suspended, but only the leaders know whether it answers. The operator page's monitor needs an admin token and
asks every process. So a gateway asks each leader, and shares the answer among all its callers for 250 ms.
