# Splitting `runtime`, and one meaning for each word

## The problem

`libraries/runtime` had 13,125 lines and five jobs: the config's files, its replication, HTTP, monitoring and the process host.
It depended on `consensus` and `client`. Both were marked `<optional>`, which kept them out of a venue's Maven tree, but
the venue's JAR still had classes that could not load, and only one end-to-end test would have noticed a call to them.
The module also sat on the build's longest chain, between `client` and `gateway`.

Two places tied every process to those modules. `ConfigActor` created the node's Raft group itself, and `ClusterDirectory`,
`ServerContext` and `ClassPreloader` named the client.

## Options

| Option | Result |
|---|---|
| Keep the optional dependencies | No work, but the compiler and the enforcer check nothing |
| Move only the config log to `server` | Removes Raft. `runtime` keeps 11,400 lines and all five jobs, and the simulation must then depend on `server`. Not built. |
| A module for each package, with `monitor` on its own | `monitor` needs `config`, and its routes need `http`, so the chain gains a link. Not built. |
| **Four modules, and the diagnosis in `gateway`** | Chosen |

| Module | Main lines before | After | Job |
|---|---|---|---|
| `libraries/config` | | 4,916 | The files, the stored record, and the follower that every process runs |
| `libraries/http` | | 1,921 | TCP and HTTP servers. It knows no config. |
| `libraries/runtime` | 13,125 | 3,078 | The host, and the monitoring of one process |
| `product/config-log` | | 1,732 | The nodes' part, behind the interface `ConfigServer` |
| `product/gateway` | 8,517 | 9,931 | Gains the diagnosis of the whole cluster, which the operator page shows |

The chain to `gateway` was `client`, `runtime`, `gateway`: 28,257 lines. It is now `config`, `runtime`, `gateway`: 17,925,
with `client`, `http` and `config-log` beside it. This is a count of lines. No build was timed on a quiet machine.

The enforcer rejects Raft in any library, and the client anywhere below `venue-sdk`. Each of five added dependencies,
direct and transitive, failed `mvn validate`. The example venue of 0.4.0 compiles unchanged and passes `venue certify` on a class
path without `consensus`, `client` or any product JAR.

## Costs, and what went wrong

- 78 package-private declarations became public, most of them in the config's follower, because the node's part now calls them from another package.
- The packages of `config` and `http` keep the prefix `io.leglock.runtime`, so that programs which import `ClusterDirectory` or `VenueConfig` compile.
- `ClusterDirectory.connectClient` moved to `ClusterClients`. No user doc named it.
- The move broke `ValueFixtureTest`, which named a moved class in a string. The tests that were run after the move did not include it.
  Search the strings, not only the imports.
- A build without `-Dquick` after one with it reports no Error Prone warning, because Maven does not recompile for changed compiler arguments.

## Classes

`ShardState`, `ShardReplica`, `RollbackDetector` and `LeglockClient` had already been split. The first applies entries to its tables, the second routes requests,
the third verifies venues, and the last is a facade over one class for each kind of operation. `LeglockClient` stays one class, because it is the documented API.

| Class | Lines before | After | Extracted |
|---|---|---|---|
| `RaftReplica` | 674 | 548 | `Followership`, `ReplicaStatusReader` |
| `Markets` | 503 | 352 | `LegResolver`, `ContractChecks` |
| `ArchiveStore` | 464 | 354 | `ArchiveFiles` |
| `ServerContext` | 395 | 312 | `AdminRoutes`, `FaultInjector` |

`Command` stays whole: it is a list of small records, each with its codec. `ClusterRecovery` (555 lines) is the next candidate.
A search for repeated runs of five lines in the main sources found constructors, accessors and option declarations, and no rule that exists twice.

## Words

| Word | Now means | The other uses became |
|---|---|---|
| Recovery | `leglock recover` | Resolution and ballots at a venue, reindexing in the archive, catching up in Raft |
| Attempt | One sending of a request | Instance, for a group under one sequence number |
| Evidence | Stored data that proves a rollback | `ReportedConfigVersion`, `GroupRestoreInputs`, `isOutageConfirmed` |

`ClusterRestore` and `RestoreService` were proposed for the command's classes, and rejected: the command's name stays `recover`, and
"restore" already means putting back an old disk. "Incarnation" was tried for a group's instance, but it already means one start of a venue.
The stored key `departedNodes`, the JSON field `evidence`, `VENUE_RECOVERING`, the metrics and the commands' output keep their names.
