# The upgrade from 0.1.0 revived a revoked token

- **Found by:** a model that ran upgrades with the earlier releases.
- **Symptom:** A token that a second operator had revoked committed groups after the upgrade.
- **Cause:** 0.1.0 keeps its config only in each host's `cluster.yaml`. The upgrade steps copied the first operator's
  older file over the nodes' newer ones before the import.
- **Fix:** The step now starts from the nodes' newest file. The programs are unchanged: the copy is the operator's, and
  leaves no evidence.
- **Cost:** One more manual step.
- **Test:** none, since the fix is an instruction.
