# After an interrupted `token rotate`, `--finish` revoked every service token

- **Found by:** a model that tested the operator's tools.
- **Symptom:** With a personal admin token, `--finish` succeeded. Every node then answered submissions with 503, and `admin.token` was rejected.
- **Cause:** The new secrets are written only after their commit has completed, so an interruption loses them. `--finish` did not look at the files.
- **Fix:** It refuses while `admin.token` or an undrained node's `service.token` in its directory is a retired token, and asks for another `token rotate`.
- **Gap in the first fix:** Another model killed `token rotate` before it had rewritten `hosts/HOST`. `--finish` now also checks each node's token there.
  A third found that the `admin.token` of an operator's host was still unchecked.
- **Limits:** It cannot see the files of other hosts, or which token a running node has loaded.
- **Cost:** None.
- **Test:** `TokenEndToEndTest.rotationDoesNotFinishWhileAFileHasAnOldToken` and `rotationDoesNotFinishWhileABundleHasAnOldToken`.
