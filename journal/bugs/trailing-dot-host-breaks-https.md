# A host name with a trailing dot broke HTTPS

- **Found by:** a model that tested deployments.
- **Symptom:** With TLS and the host `alpha.test.`, no command reached a node.
- **Cause:** The JDK's TLS client accepts no such name.
- **Fix:** The host list and `--host` of a new node or venue reject it.
- **Cost:** None.
- **Test:** `ProvisionerTest.namesInvalidLine`.
