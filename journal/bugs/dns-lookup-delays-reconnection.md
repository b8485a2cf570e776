# DNS lookups delayed reconnections after an outage

- **Found by:** a model that tested deployments with host names.
- **Symptom:** after a 13 s outage that included the name server, locks ended 8 s later instead of within 2 s.
- **Cause:** every dial resolved the name again. A lost query blocks for 5 s, and the JDK caches a failure for 10 s.
- **Fix:** `HostResolver` keeps each name's last address for servers and clients. A dial uses it at once, and refreshes it in the
  background. Every name of a topology is looked up when the topology arrives, so a first failover waits for no lookup either.
- **Limit:** HTTP requests between processes, as for the operator page, still resolve through the JDK.
- **Cost:** after a host changes its address, one dial goes to the old one.
- **Test:** `HostResolverTest`. The outage itself needs network namespaces, and is not in CI.
