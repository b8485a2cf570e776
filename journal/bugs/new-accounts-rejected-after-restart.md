# After a rolling restart raised `accountCount`, HTTP rejected the new accounts

- **Found by:** a model that tested the clients. Reading the first fix found the remainder.
- **Symptom:** A valid order of a new account got 400 at a gateway and at the node that restarted first, and traded elsewhere.
- **Cause:** The edit changed the catalog but not the revision. A client kept the first topology of a version, and a gateway the
  first config, which could come from a node that had not restarted.
- **Fix:** A node [commits the edit](renew-reverts-settings.md) as a revision. It does not if the file also edits a process,
  since each host may have other edits. So the topology's version now includes `accountCount`, and a gateway fetches the
  config again from a node that reports more accounts.
- **Cost:** `Topology.version` is no longer the revision. It still only grows.
- **Test:** `ConfigFileEndToEndTest.runningGatewayAcceptsTheAccountsThatARestartAdds`.
