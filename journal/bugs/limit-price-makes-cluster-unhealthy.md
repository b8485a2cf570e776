# A trader's limit prices made the cluster unhealthy

- **Found by:** a model that reproduced the known limitations.
- **Symptom:** after six unmarketable groups on a quiet cluster, `cluster status` exited with 1, which stops a rolling restart.
- **Cause:** the error alert counted every abort and refusal.
- **Fix:** failures that a group's own terms cause count only toward the warning.
- **Cost:** a venue whose books are empty by mistake raises warnings, and no error.
- **Test:** `DiagnosisTest.tradersOwnLimitsRaiseNoError`.
