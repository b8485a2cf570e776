# An invalid `cluster.yaml` blocked `cluster status` and `cluster down`

- **Found by:** a model that tested the operator's controls.
- **Symptom:** Both failed during an edit.
- **Cause:** `LocalCluster` did not use the fallback file.
- **Fix:** It does. `cluster up` and `cluster restart` still fail before they stop anything, since no process starts
  with that file.
- **Cost:** None.
- **Test:** `ClusterCommandEndToEndTest.statusAndDownWorkWithAnInvalidFile`.
