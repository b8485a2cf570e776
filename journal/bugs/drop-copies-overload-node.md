# Drop copies that started together overloaded their node

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** With 1,000 to 3,000 Logons without a cursor, sessions got Logouts and the node's submissions failed.
- **Cause:** Each session read whole pages through the client that also carries submissions, with no limit on concurrent
  reads.
- **Fix:** Drop copies read through a `FeedReadQueue`. Waiting behind reads that succeed does not count toward the 30 s
  before a Logout.
- **Cost:** A current drop copy waits behind those that catch up. Each still reads every account's pages, so 3,000 of
  them catch up slowly.
- **Test:** `DropCopyTest.waitsForTheFeedReadsOfOtherSessions`.
