# `cluster restart --only` started a second copy of a remote node

- **Found by:** a model that tested the operator's controls.
- **Symptom:** On the operator's host, `cluster restart --only C1` started another C1 on an empty disk, and exited with
  0. Two shards lost their leader.
- **Cause:** The command stopped nothing, since it had no PID, and took the remote node's `/ready` for that of its own.
- **Fix:** `cluster restart`, and `cluster up` with `--only` or `--host`, refuse a process that answers without a PID in
  this directory. That first fix still started a remote process that was down. So `cluster restart` also refuses a process
  that has neither data nor a PID file here. `cluster up --only` starts one only if its host has a local address, or
  `--host` names that host.
- **Rejected:** Always requiring the host's name to resolve to a local address would refuse hosts behind NAT.
- **Cost:** Behind NAT, the first `cluster up --only` of a process needs `--host`.
- **Test:** `ClusterCommandEndToEndTest.startsNoSecondCopyOfAProcess` and `startsNoStoppedProcessOfAnotherHost`, and
  `LocalClusterTest.refusesAProcessOfAnotherHostUnlessItHasRunHere`.
