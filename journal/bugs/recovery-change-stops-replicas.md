# A recovery change with a value out of range stopped every replica

- **Found by** a model that checked what each command of the shard log can throw.
- **Symptom.** An admin client's change with a negative sequence number or a huge venue index was committed, and threw when applied.
  `recover` itself sends no such change.
- **Cause.** The leader logged the change without checking it.
- **Fix.** `RecoveryChange.validateRanges` precedes the proposal. A log that already holds such an entry is not repaired:
  no released program sends one, so it takes an admin's own client. The nodes' data directories can be moved aside for a `recover`.
- **Test.** `RecoveryValidationTest`.
