# `recover` reverted settings to the operator's older file

- **Found:** by a model that attacked the fixes of the operator's tools. `accountCount` went back, and resubmissions of
  committed groups got 400.
- **Cause:** `ConfigMerge` always took the start-up settings from the operator's `cluster.yaml`.
- **Fix:** It ignores a file that is an ancestor of the selected input, unless that input would move the nodes from the
  addresses at which they answer. It never lowers `accountCount` or `symbolCount`.
- **Cost:** An edited file, or one of a revision that a recovery created, still gives the other settings.
- **Test:** `ConfigMergeTest`.
