# A delayed `trade-date reopen` undid a later `close`

- **Found by** a model that delayed one connection of the command with a proxy.
- **Symptom.** The reopen succeeded through a retry, and a close followed. The first copy then arrived, and new IDs traded.
  A delayed close undid a reopen in the same way.
- **Cause.** The leader logged every copy, and nothing ordered a request against later changes.
- **Fix.** A change is conditional. The client first reads the shard's next sequence number, which each change already
  advances. The leader logs the change only if its date has had none since. An outdated request succeeds if the date
  has its state, and otherwise gets `CONFLICT`.
- **Rejected fixes.** Call IDs would miss a first delivery after the call has failed. A stored version for each date
  needs new log and snapshot formats.
- **Cost.** One more round trip for a change. Snapshots do not store the last change, so a change gets `CONFLICT` if its
  leader was restored from a snapshot that was taken during the call.
- **Tests.** `TradeDateTest.delayedCopyOfAChangeDoesNotUndoALaterOne`; `RetentionEndToEndTest` covers the client.
