# A thousand feed readers overloaded a node

- **Found by:** a model that tested the clients.
- **Symptom:** 1,000 one-account tokens read their first page from one node with a 1 GiB heap. After four attempts, 960
  still had 503.
- **Cause:** Only each token's reads were limited. Every read fetches the outcomes of all accounts, so all of them
  competed for the heap and the gateway's connections until they timed out.
- **Fix:** `FeedReadQueue` runs 2 to 16 reads at a time, by heap size, and the others wait in order. In the same test,
  all 1,000 got their page.
- **Cost and limits:** A read that has waited 10 s gets 503 `OVERLOADED`. The gateway still filters by account after it
  has fetched a page.
- **Test:** `FeedReadQueueTest`.
