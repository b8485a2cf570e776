# An order that 0.1.0 had traded was traded again after the upgrade

- **Found by:** a model that reproduced the recorded upgrade hazards.
- **Symptom:** A CSV file with a `tradeDate` column traded under 0.1.0, and again when it was repeated after the
  upgrade. FIX TradeDate(75) has the same history.
- **Cause:** 0.1.0 ignored the date, which is now part of the ID.
- **Fix:** Before a dated CSV or FIX group starts, `FirstReleaseOutcomes` reads the undated ID. If 0.1.0 decided it with
  the same legs, the file is rejected, or the list gets `UNKNOWN`, with a text that says to omit the date or to change
  the ID. A resend and a reuse are the same bytes, so neither is guessed. The first feed page of a shard tells whether
  it has outcomes of 0.1.0, so other clusters stop the lookups.
- **Failed attempt:** An empty first page counted as evidence of 0.1.0, but it is also empty for a token that has none of
  its outcomes. A model that tested the clients had a trader's file rejected on a new cluster while a venue was down. A
  second read, with `since`, now tells the two apart (`FirstReleaseOutcomesTest`).
- **Cost and limits:** On a cluster with such outcomes, each dated group of these interfaces needs a status read at a
  second shard. If a shard has not answered since the client started, the group starts unchecked after 3 s (CSV) or 250
  ms (FIX): otherwise one unavailable shard would stop dated groups on every cluster.
  recover-defeats-resend-check.md narrows this to a cluster in which no shard that answers has an outcome of 0.1.0.
- **No fix for that rest:** The client's inputs equal those on a cluster that never ran 0.1.0, since no config or topology records the first release.
  Waiting there would stop dated groups of healthy shards on every cluster. `FirstReleaseOutcomesTest` has the expected failure.
- **Test:** `UpgradeEndToEndTest.opensDirectoryOfFirstRelease` and `FirstReleaseListTest`.
