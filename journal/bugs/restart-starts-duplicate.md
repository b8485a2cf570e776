# `cluster restart --only` started a second copy of a remote node

- **Found by:** a model that tested the operator's controls.
- **Symptom:** On the operator's host, `cluster restart --only C1` started another C1 on an empty disk, and exited with
  0. Two shards lost their leader.
- **Cause:** The command stopped nothing, since it had no PID, and took the remote node's `/ready` for that of its own.
- **Fix:** `cluster restart`, and `cluster up` with `--only` or `--host`, refuse a process that answers without a PID in
  this directory. A remote process that is down can still be started on the wrong host.
- **Rejected:** Requiring the host's name to resolve to a local address would refuse hosts behind NAT.
- **Cost:** None.
- **Test:** `ClusterCommandEndToEndTest.startsNoSecondCopyOfAProcess`.
