# `cluster apply` succeeded after its edit had been overwritten

- **Found by:** a model that tested the operator's controls.
- **Symptom:** An operator removed a token from `cluster.yaml`. Another operator's change then replaced the file, so
  `cluster apply` committed an empty revision and exited with 0. The token still traded.
- **Cause:** Nodes and commands replaced every valid file of an older revision. Only an invalid file counted as an edit.
- **Fix:** A file is replaced only if it equals `cluster.yaml.last-valid`, or if the history has its hash. Otherwise it
  stays, with a warning, and `cluster apply` reports the conflict. Processes and commands read `cluster.yaml.last-valid`
  while that is newer, so the outdated edit hides no node from them. `cluster up` no longer copies an edit into that
  file. `cluster apply` prints its changes, or that there are none.
- **Rejected:** Refusing other commands while an edit waits would block a revocation. Only keeping the file would make
  `node add` and `node drain` work with an old placement.
- **Cost:** An outdated edit stays until `cluster pull`.
- **Test:** `ConfigFileEndToEndTest.applyReportsAnEditThatAnotherChangeHasOutdated` and
  `ConfigStoreTest.keepsAnEditOfTheFileAcrossLaterRevisions`.
