# `kill-switch on --account` halted no shard while the nodes of shard 0 were down

- **Found by:** a model that tested the clients.
- **Symptom:** With named markets, the command failed with the text of a partial halt, and the account traded on at the healthy shards.
  `status`, `submit` and every new Java client failed too.
- **Cause:** The client asked only the replicas of shard 0 for the market tables, although every node with a config lease serves them.
- **Fix:** Each attempt goes to the next shard that has a connection. Without any, it tries to connect to another shard every 50 ms.
  If the names cannot be read, the command says that it changed no switch.
- **Cost:** None.
- **Test:** `MarketCacheTest`.
