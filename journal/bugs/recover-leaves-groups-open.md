# Committed groups stayed open after a recovery

- **Found:** by a model that tested recovery. After nodes were restored from a copy taken under load, a trade date could
  never be closed.
- **Cause:** The lost log had closed those groups, so their venues answered FORGOTTEN, which the leader ignored.
- **Fix:** FORGOTTEN acknowledges a group whose COMMITTED outcome is applied. It needs no epoch, because a watermark
  passes a group only after it is archived, and every later replay then has it.
- **Cost:** None. `replay.pml` has the rule, but does not model a rollback of the shard.
- **Test:** `RecoveryServiceTest.closesACommittedGroupThatItsVenuesHaveForgotten`.
