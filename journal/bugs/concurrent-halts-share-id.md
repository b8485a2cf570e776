# Concurrent halts returned the same `haltId`

- **Found by** a model that checked recorded histories against the promises.
- **Symptom.** 60 `PUT`s, three at a time, returned 50 distinct IDs.
- **Cause.** The client took the account's latest halt after the batch as its own. Two shards could also give one ID to two calls.
- **Fix.** A shard replies with the ID that it gave the call, and stores it for retries (snapshot version 6). Shard `s` of `n`
  assigns only IDs equal to `s + 1` modulo `n`, so the highest ID of a call is unique.
- **Cost.** With several shards, IDs are not consecutive, and each call takes a second round. The halt holds after the first.
- **Tests.** `KillSwitchEndToEndTest.concurrentHaltsGetDistinctIds`, `AdmissionTest`.
