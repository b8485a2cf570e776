# One recovery for the whole cluster

`restore` and `rebuild` ran only on shards that had stopped, and took any ledger as the truth. So a backup could not be
loaded if the venues were old too, an emptied or stale ledger lost legs and IDs without a word, and shards that had not
stopped kept trading under a kill switch that read on. The options were compared on paper, and the choices are tested in
`RecoveryEndToEndTest`.

| Problem | Options | Choice |
|---|---|---|
| No shard is stopped | Write to a live shard, or stop it by a logged command | Stop all. The stop also records that a recovery is unfinished. |
| Venues run | Stop only those with undecided locks, as before, or all | All. Only a restarted venue asks for a replay, which is how an old ledger gets the backup's trades. |
| A ledger is old | No file shows it. | Other inputs do: a committed group names the venue, or a watermark has passed a sequence number that no input has. Both need consent for that venue. If only the backup is ahead, a warning. |
| A partial group is in the archive, which only appends | Append a second record, or replace it at each read | Replace it. A second record repeats the ID in the feed, and breaks the count that a trade date's export checks. The replacements are in the snapshot, hence the limit of 10,000. |
| Nodes and venues were rolled back, and traded on | Skip sequence numbers at every cold start, or renumber the backup's groups that collide | Renumber. A skip adds about 3 bytes to every message for ever. Without either, a replay gives a venue COMMIT for a number that it has aborted. |
| A saved feed cursor | A recovery ID in the cursor, or a random offset in the positions | The offset. No message or cursor format changes, and it is 0 until the first recovery. It has its own log command, since replaying an old `rebuild` must not set it on only some replicas. |
| Empty nodes wait for a replaced one | Change `initialNodes`, count a drained node as empty, or log the current membership first | The last, only on the operator's command. `initialNodes` is in every identity file, and the second fails once a majority is replaced. |
| A resubmission of a rebuilt group | Accept any legs, or compare what is known | Compare. A rebuilt group records whether it lacks legs, or a basket with an extra leg would read COMMITTED. |
