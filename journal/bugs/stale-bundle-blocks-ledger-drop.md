# `ledger drop` used the markets of an outdated bundle

- **Found by:** a model that tested the operator's procedures.
- **Symptom:** After a copy of `hosts/HOST` from before `markets apply`, it failed with "symbol 1048577 is unknown". By
  the code, a new account would have been exported under its index instead of its name.
- **Cause:** It took the markets from `cluster.yaml` alone.
- **Fix:** It takes the newest of that file and the stored configs of this host's venues. An export also fails on an
  account without a name.
- **Cost:** None.
- **Test:** `ConfigStoreTest.commandsReadTheMarketsOfAVenueThatIsAheadOfTheFile`. The check in the export has none.
