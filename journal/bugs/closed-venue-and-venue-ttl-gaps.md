# Rules that ignored closed venues, a venue's TTL or a revocation

All were found by reading, and each has a test that fails without its fix.

| Symptom | Fix | Test |
|---|---|---|
| After a cold start, a closed venue that was off kept gateways from shedding, because the leader reported no position | The rule of NOT_FOUND applies | `VenueQuorumTest` |
| `recover` asked only the default witness whether a one-venue group had finished, also if that was closed and off | The ledger stores the witness of the RESERVE, in no further byte unless it is a substitute. The first fix derived it from the config's hours, and missed a venue that had reopened by command. | `ClusterRecoveryTest` |
| After a full restart, a closed venue that was off blocked new names | It blocks only while no venue is open. If all nodes were rolled back and only closed venues saw a lost name, the nodes stop when one returns. Blocking again would not avoid that stop, which any lost revision causes, but only a second name for the index. | `ConfigRollbackTest` |
| A retried HTTP or FIX submission with a revoked token got `NO_QUORUM` at its deadline, since a lane took the token for a new one | A lane remembers the tokens that it saw revoked, and answers `FORBIDDEN` | `PolicyExpiryTest` |
| A stopping leader waited for the cluster's TTL and not the venues', and the overdue alert fired by the cluster's | Both use the TTL of the venues' logon replies | `HandoverTest`, `OverdueGroupTest` |
