# Gateways as members of the cluster

## Problem

With 3,000 clients, the work for each connection must leave the lanes, so gateway processes carry all client traffic. The
`gateway` command of 0.4.0 could not be that tier. It borrowed a node's certificate and admin token, no client could discover it,
and neither `cluster status` nor the page knew that it existed.

## What a gateway's token may do

| Option | Verdict |
|---|---|
| A node's admin token, as before | A host that faces every trader could change the config and issue tokens. |
| A token for all accounts that is no admin | It could trade under its own name, which no revocation of a trader's token covers. |
| No account; it forwards under a caller's token name, and the lane checks that name again | Chosen at first. A stolen gateway token could trade and halt under any name. |
| Forward the caller's token itself | It costs 52 bytes and a SHA-256 for each request on the lane. Used for all requests but submissions. |
| Forward each token once on each connection, and then only its name | Chosen for submissions. The lane's table of a connection's tokens replaces its lookup by name, and a retry on the same link has the token again. |

Two paths in HTTP and FIX resubmitted a known ID under the gateway's own name, which worked only because that was an admin's. They
now name the caller.

## What a gateway stores

It keeps the config in memory, and only rewrites `cluster.yaml`, without token hashes.

- With a stored record, like a venue's, each gateway would be one more input of `recover`. One whose history had diverged would
  need its disk erased. In memory, a restart is the whole remedy.
- With no file written at all, as in 0.4.0, a gateway that restarts after all the nodes of its first file were replaced finds none.
  Nodes dial venues, but never gateways.

It holds the same lease as a node. A revocation waits for the lease's duration and for no gateway's answer, so a dead one delays
nothing.

## Draining takes two revisions

A node's drain revokes its token in the same revision. For a gateway that is wrong: the nodes answer no poll with a revoked token,
so it would never learn that it is drained, could not tell its clients, and would lose its lease under them 2 s later. So the first
revision takes it out of the topology, and the second revokes the token once its Java clients have left, or after 10 s.

## clusterVersion

A revision's hash covers the config's YAML, and `findChange` formats a candidate again to recognize it. A new field with a default
value would therefore have made every stored revision unrecognizable. So `clusterVersion`, `gateways` and a token's `gateway` are
omitted while they have their defaults, and the configs of earlier releases format to the same bytes. They have no version until
`cluster finalize-upgrade`.

- A stored config that does not parse was treated as damaged, and replaced by the file. For one of a later release that would have
  started an old binary on new data. The version is now checked on the YAML tree, before any unknown field, and is fatal.
- A venue's copy has no version. Otherwise finalizing would stop every venue that upgrades on its own schedule.
- Only version 7 exists, so nothing is gated on it yet. The tests cover absent to 7 on the data of release 0.1.0, and 7 to 8 with
  constructed reports and files.

## An edited address keeps its revision

After all nodes were stopped and one's address was edited, a running client got `NO_QUORUM` from a healthy cluster. The topology's
version had the revision and the account count, and such an edit changes neither.

| Option | Verdict |
|---|---|
| Commit the edit as a revision | Each host may have edited only its own process, and the leader's view would outdate the others' edits. |
| Put a checksum into the topology's version | A checksum has no order, so every comparison of versions would change. |
| Send the topology on each new connection, and accept an equal version | Chosen for clients. An edit needs a restart, which closes the connections. |
| Send a checksum of the editable settings in each poll reply | Chosen for gateways and venues. It replaces the special case for the account count. |

A follower that adopted whatever differs from its own config would oscillate between nodes with different edits. It adopts a node's
edit only when that node's checksum changes, and the status warns while the nodes disagree.

## 10,000 tokens

Three nodes and two gateways with TLS, on 19 shared cores under a load average of 25 to 45. Single runs.

| `token create` | Seconds |
|---|---|
| Before | 14.2, 15.9, 13.6 |
| Comparing the two token lists through a set: `List.containsAll` had 72% of the command's samples | 9.1, 9.4 |
| Also caching each revision's text, and four parsed configs instead of two | 4.3, 4.0, 4.3 |

In the second row, two of three changes cost one node its lease for about 0.1 s, because the thread that renews it parsed and
formatted 1.3 MB of YAML several times. In the third row no probe of `/ready` failed in four changes. What remains is mostly the command's
own JVM, with 3.5 s of CPU. A change still sends and stores the whole config. A log of differences would remove that.

## Starting a gateway

Clients prefer one gateway each, by a rendezvous hash, so they return to a restarted one within seconds, at their full rate.

| Option | Verdict |
|---|---|
| No warm-up | Every client of a thread waits while its first requests load classes and link call sites. |
| A scripted lane behind the real gateway actor | A second copy of the lane's protocol, which each change would break. Not built. |
| The real gateway actor, feed and client in front of the node's in-memory shard, for 1,000 groups | Chosen. |
| The same until C2 has compiled it, as a busy venue does | Several seconds of CPU beside loaded nodes, and returning clients would cancel it. Not built. |

Three alternating restarts with TLS under a load average of 28, with no class archive, and then 200 groups from one client:

| | Until ready, s | Classes that the 200 groups loaded | CPU of the gateway's threads for them, ms |
|---|---|---|---|
| No warm-up | 1.7, 1.6, 1.7 | 44 | 320, 177, 185 |
| Warm-up | 2.3, 3.2, 2.2 | 19, nearly all for the first TLS handshake | 123, 125, 108 |

The heap had an old generation of 256 MiB, which is the size of the feed buffer. In `full-size` on 32 cores with that heap, gateways
paused for 1,188, 540 and 430 ms in full collections, and for 43 to 47 ms in young ones. A program that only retains that much in chunks
of the same size, among 8 GB of garbage, showed the effect in three runs each:

| Young generation | Full collections, ms | Longest young collection, ms |
|---|---|---|
| 768 MiB, adaptive | 420, 40, 41 | 19, 15, 14 |
| 384 MiB, fixed, with a tenuring threshold of 1 | None | 10, 9, 21 |

Neither change, nor the limit on compiler threads, has been timed at peak load on a quiet machine. `experiments/gateway-restart/run`
is that measurement. Young collections still copy the feed buffer once as it fills, which allocating it at the start would avoid.

## Inodes

The JDK has no count of free inodes. Creating a probe file each second would warn only at zero, when the next log segment already
ends the process, and would add a directory change to the journal that every sync waits for. So a process runs `stat -f` every 10 s.
It still exits when it cannot create a file, which is safe.
