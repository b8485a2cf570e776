# With many shards, a full page of the HTTP feed could never be read

- **Found by:** a model that tested the clients.
- **Symptom:** With 64 shards, a page had 160 MB, and the node closed the connection at the token's memory limit on
  every attempt.
- **Cause:** A batch had one page of every shard, with no bound on the total.
- **Fix:** `FeedRead` asks the shards in rounds until the batch has about 4 MB of JSON. The other shards keep their
  positions. The order is shuffled by the cursor, so that no shard starves. Dividing the page size by the shard count
  was rejected, because one outcome of each of 4,096 shards is still unbounded.
- **Cost and limits:** An empty poll takes 2 round trips with 6 shards and 66 with 4,096, instead of 1. A batch can
  succeed while a shard that it did not reach is unavailable, but is then never `atEnd`.
- **Test:** `FeedReadTest.boundsEachBatchAndReturnsEveryOutcomeOnce`.
