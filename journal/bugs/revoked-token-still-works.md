# Four cases in which a revoked token still had an effect

A model that reviewed the documented limits listed them.

## A waiting group started after the revocation: fixed

- **Cause:** The leader checked the limits again when a group left its queue, but not the token. A gateway retries with
  its own token.
- **Fix:** Each lane remembers what became of every token name at a change of the policy, and `Admission` checks the
  submitter's name just before BEGIN. An ID that has begun still gets its outcome.
- **Rejected:** Refusing every unknown name. A gateway can have a new token before the leader does, and
  `trySubmitOnBehalfOf` accepts any name. So a leader that has restarted since the revocation lets the group start
  within its `timeoutMs`, as does one that has another token of that name.
- **What remains breaks no promise:** a request that was admitted before the revocation may start within its `timeoutMs`.
- **Cost:** One map lookup for each group.
- **Test:** `StartSchedulingTest.waitingGroupOfARevokedTokenNeverStarts`.

## A suspended machine keeps its lease: narrowed

A process whose clock stood still cannot tell that from no time having passed, so no lease can exclude it. The check
above now refuses a group that such a gateway passes to a current leader. A suspended leader, and reads, remain until
the next poll or the lease's end, at most 2 s of running time. Closing that needs a quorum round for each request, which
was not built.

An attempt also bounded the store's lease by the wall clock, and the test, in which no clock of the node advances, still failed. That
bound covers only a host that corrects its clock before it resumes the process, and it lets a step of the wall clock end a lease. The expected failure is `ConfigRollbackTest.nodeWhoseClockWasSuspendedRefusesARevokedToken`.

## A node without a lease tells whether an ID has an outcome: no fix

That node cannot tell a revoked token from a valid one. A valid one must get a refusal for a new ID, and must not get one
for an ID whose outcome the node stores. So the two answers differ for both tokens. Neither has the outcome.

## A rollback undoes a revocation that only an unreachable venue saw: no fix

The nodes' state is then that of a cluster that never revoked the token and has one venue down. Refusing to serve would
let one dead venue stop every restart. See [the config after a rollback](../config-rollback.md).

The waiver for a dead venue does not help. The groups that avoid such a venue must trade without one, and they need the lease.
The expected failure is `ConfigRollbackTest.restoredNodesRefuseATokenWhoseRevocationOnlyAnUnreachableVenueSaw`.
