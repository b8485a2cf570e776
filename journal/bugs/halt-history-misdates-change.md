# The kill switch history omitted a halt that shard 0 had missed

- **Found by:** a model that tested the clients. On, off and on within a minute were listed as off, on and on.
- **Cause:** the shards' histories were merged in shard order, and a change matched the first equal one within a minute.
- **Fix:** the longest history is merged first, so the list is right if one shard has every change.
- **Not fixed:** if no shard has every change, two equal ones of one token within a minute can count as one. Only a call ID in each logged
  change could tell them from one call's retries. That changes the log and the snapshot, and was not built.
- **Cost:** none.
- **Test:** `ShardHaltsTest.keepsAHaltThatTheFirstShardMissed`. The remainder is an expected failure there. The older case now expects
  the times of the longer history.
