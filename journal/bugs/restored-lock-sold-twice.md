# A restarted simulator sold the lots of a restored lock again

- **Found by** a model that tested the venues.
- **Symptom.** On a named instrument, a new group filled at the prices that a restored lock held.
- **Cause.** `NamedBooks.restoreHold` did not convert the ledger's prices to book prices, so the lock took the wrong levels.
- **Fix.** It subtracts the instrument's offset, as it does for the limit price.
- **Test.** `MarketTest.restoredLockKeepsItsPricesOutOfTheBook`.
