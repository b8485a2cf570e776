# The status was healthy with a hung writer or event loop, or a foreign CA

- **Found by:** a model that reproduced the known limitations.
- **Symptom:** with the archive writer, a ledger writer or a FIX event loop stopped by ptrace, `/ready` returned 200 after 9 s.
  A venue with another cluster's `venue-ca.pem` was healthy for good, although no peer could send it a ballot. A venue of the previous
  release was reported as "the config is unconfirmed". Two errors of the health check were only warnings in the Prometheus rules.
- **Cause:** only actors' threads were probed, and nothing compared the processes with each other.
- **Fix:** these threads are probed too. An archive probe runs before the next task, so a long queue is no stall. Each process reports its wire
  version and a checksum of each CA's key, and a difference is an error that names the processes. The rules have a critical alert for each error.
- **Rejected:** an alert on the counter of `wrong_version` links, which any old client raises and which names no process.
- **Not fixed:** no config lists the separate `gateway` processes, so `cluster status` cannot ask them.
- **Cost:** one task a second for each thread.
- **Tests:** `StallDetectorTest`, `DiagnosisTest`, `HealthEndToEndTest` and `prometheus-rules-test.yaml`.
