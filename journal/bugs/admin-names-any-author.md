# An admin token could name any author in the kill switch history

- **Found by:** a model that reviewed the monitoring.
- **Symptom:** `haltTradingOnBehalfOf("carol", ...)` with `admin.token` was listed as a change by `carol`.
- **Cause:** gateways pass the name of their caller, and the node took it from any admin token.
- **Fix:** only a service token replaces its own name. Another is recorded as `admin for carol`.
- **Not fixed:** a service token is still an admin token, since its gateway serves admin routes. An admin can create a token named `service-...`,
  which the history shows.
- **Test:** `KillSwitchEndToEndTest.onlyAServiceTokenReplacesItsNameInTheHistory`.
