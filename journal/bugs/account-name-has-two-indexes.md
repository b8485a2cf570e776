# A change of `accountCount` gave one account two indexes

- **Found by:** a model that tested the clients.
- **Symptom:** After the named account `A3000` was added and `accountCount` was raised to 4000, one ID traded over HTTP
  and again through `Group.of`, past the account's limit.
- **Cause:** Nothing compared an edited `accountCount` with the named accounts. Lowering it also made stored outcomes
  unreadable, and let a removed account return under another index.
- **Fix:** A process warns and ignores a file whose `accountCount` is lower than the stored one, or covers the name of a
  named account. A cluster that has already committed such an overlap keeps it.
- **Cost:** `accountCount` only grows.
- **Test:** `ConfigStoreTest.ignoresALowerAccountCount` and `ignoresAnAccountCountThatCoversANamedAccount`.
- **In `recover`:** A model that reviewed the fixes suspected, and a test confirmed, that `ConfigMerge` took a raised
  `accountCount` from the operator's file without this check. It now refuses a count that covers a named account of any
  input, and keeps the highest count of all histories (`ConfigMergeTest.refusesAFileWhoseAccountCountCoversANamedAccount`).
