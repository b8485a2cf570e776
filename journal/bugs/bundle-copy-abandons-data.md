# A copy of `hosts/HOST` made every process leave its data

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The hosts had an edited `dataDirectory` that the operator's file lacked. After `cluster renew` and the copy of
  the bundles, the cluster started empty and healthy, and every ID traded again.
- **Cause:** Only `cluster.yaml` and its fallback recorded the edit, and the bundle replaced both.
- **Fix:** A process writes its data directory to `run/NAME.data`, which no bundle has. It refuses to start on another
  directory while that one has data.
- **Cost:** After copying a data directory to its new place, the operator must rename or delete the original.
- **Test:** `ConfigFileEndToEndTest.refusesToLeaveItsDataAfterACopyOfTheHostBundle`.
