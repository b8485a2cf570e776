# Layers, the venue SDK and certification

## Problem

Fifteen modules sat side by side. Every production process started through a class of the harness, and
`server` depended on the venue simulator. Logons, term fencing and the throttle existed only in the
simulator, so `participant` was not enough to build a venue.

## Layers

| Question | Chosen | Rejected |
|---|---|---|
| How to enforce the direction | One Maven group ID per layer, and the enforcer bans the higher ones | A list of banned artifacts misses each new module. ArchUnit adds a test for what the class path already decides. |
| How `leglock run` stays one command | The tools register through `ServiceLoader`, from `lib/testing` | A second launcher changes the documented commands. |
| What a venue shares with a coordinator | A `runtime` library: config, data directory, HTTP and monitoring | A second, smaller config reader and HTTP server in the SDK would repeat logic that has limits and tokens to get right. |

The price of `runtime` is weight: a venue gets the client and consensus JAR files and uses almost nothing
of them. `VenueSettings` is there too, with the simulator's `latency` and `books`, because it is the schema
of `cluster.yaml` and a coordinator validates a change before it logs it.

Three packages were split by job: `consensus` into its API, `raft` and `log`; `participant` into `lock`,
`voting` and `link`; and `coordinator.throttle` out of `coordinator.session`. That made about 220 declarations
public. Lock state and recovery share `participant.lock`, because separating them would expose the mutable
fields of `Lock`.

## The SDK

The simulator's `VenueEngine` became the SDK's, with the market behind the `Venue` interface. The
latency injector became a `LinkFilter`. The SDK takes its threads from `HostOptions`, and only the
simulator derives those from its expected load.

The skewable clock stayed with the engine. A clock interface would have had one other implementation, the
identity. This way a chaos run steps the clock and tightens the throttle of any SDK venue, as it already
delays any process's fsync, and only where `faultControl` is on.

Five simulation seeds gave the same traces before and after (61,091 lines, ignoring identity hashes). The
change was not timed. In 60 s of `chaos.yaml` at 500 groups/s with the example as V01, 26,655 of 30,168 groups
committed through 21 faults, V01 executed 6,897 legs, and the checker found no violation.

## Certification

The certifier scripts one shard and one peer over real TLS sockets. Driving an actor in virtual time
would be faster, but would exclude venues in other languages and test no real restart. A real coordinator
cannot be made to send a RESERVE after its RELEASE.

To keep verdicts independent of speed, locks have a TTL of 60 s unless a check is about expiry, and a
quorum probe reads a lock's state without changing it. Two wrong guesses each failed a correct venue:

- The throttle check left the window full, so the next check's RESERVE was rejected.
- One check opened a 50 ms lock behind two 60 s locks. A cluster has one TTL, and the participant expires
  locks in arrival order, so no ballot came.

`CertifierTest` starts 24 broken venues: 16 of the simulation's mutants and 8 more patches, at least one for
each of the 19 checks. Each must fail by a wrong answer or an exit, and not by a timeout. The mutant that
sends before its fsync is out of reach, because SIGKILL keeps the page cache.
