# On a slow link, the client flooded itself with repeated pages

- **Found by:** a model that tested the clients.
- **Symptom:** At 10 Mbit/s, `feed` moved three times the data and then failed with `NO_QUORUM` on a healthy cluster.
  Large market tables did the same.
- **Cause:** A request was resent after 500 ms although its reply was arriving, and each copy delayed the next page.
- **Fix:** A `PageRequest` (feed, market tables, backup and recovery) sends a Hello instead. Its answer queues behind
  the page, so the request is resent only once that answer has arrived, or after 3 s without a byte. Time in transfer
  does not count toward the timeout.
- **Cost and limits:** A lost request of these kinds is resent after 1 s, and one to a silent node after 3 s unless a
  new leader announces itself. Both took 0.5 s.
- **Test:** `PageRequestTest`.
