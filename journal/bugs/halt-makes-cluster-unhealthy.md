# `cluster status --wait` failed while clients submitted into a kill switch

- **Found by** a model that followed the upgrade procedure under load.
- **Symptom.** The command exited with 1, so a script never reached `kill-switch off`.
- **Cause.** There were two. `HALTED` refusals counted as failures of the cluster. And the commit ratio covers 10 s, so it includes refusals from before the cluster
  was ready, which no commit dilutes while the switch is on.
- **Fix.** `HALTED` and `NOT_TRADABLE` count only towards the warning. The critical Prometheus alert had counted every refusal, and now omits the same reasons.
  Once everything is ready, `--wait` gives an error 12 s to clear.
- **Rejected.** Omitting `RATE_LIMITED`, which an overloaded leader also returns. Waiting for the whole timeout, which delays the report of a lasting error.
- **Tests.** `KillSwitchEndToEndTest.statusIsHealthyWhileClientsSubmitIntoTheSwitch` and `statusWaitsOutTheRefusalsFromBeforeTheClusterWasReady`,
  `DiagnosisTest.staysHealthyWhileAControlRefusesEveryGroup`.
