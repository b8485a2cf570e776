# A waiting repair blocked `ledger drop`

- **Found by** a model that tested the repair, as a lead. It was reproduced with a real venue and a scripted shard.
- **Symptom.** While a shard sent no page, or a pending group held its watermark back, `ledger drop --accept-incomplete` failed with "is in use".
- **Cause.** The repair held the drop's lock, and waited for a page without a timeout.
- **Fix.** It gives up after 10 s without a page, logs the shard, and starts again 30 s later. It has changed no record by then.
- **Cost.** A longer outage of a shard discards the pages fetched so far.
- **Test.** `VenueHostTest.releasesTheDropLockWhileNoShardAnswersARepair`.
