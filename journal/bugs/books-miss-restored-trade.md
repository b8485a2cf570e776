# The books never executed a restored trade

- **Found by** a model that reproduced the documented limits of the SDK.
- **Symptom.** A venue on an old disk got a lone `EXECUTED` in its ledger, and its books traded nothing.
- **Cause.** `LockTable.restoreExecution` wrote only the ledger.
- **Fix.** It calls `Liquidity.restoreExecution`, whose default is `restore` and then `execute`, so existing venues get the trade.
  An old disk also has an old config. So until the venue has a config lease, `VenueEngine` drops a restored trade whose
  instrument the books lack, and the trade is sent again.
- **Cost.** The replay onto an empty disk calls the books for every stored trade.
- **Tests.** `BookCallsTest`, `RestoredInstrumentTest`.
