# `cluster status` reported a rejected token as dead nodes

- **Found by:** a model that tested the operator's controls.
- **Symptom:** With a revoked `admin.token`, it showed every node as DOWN and advised `node replace`.
- **Cause:** Only a rejected `LEGLOCK_TOKEN` was an error.
- **Fix:** A token from any source is. `cluster up` still needs no valid token.
- **Cost:** None.
- **Test:** `ClusterCommandEndToEndTest.statusReportsARejectedAdminTokenFile`.
