# A gateway reported a trade under a nonexistent account

- **Found by:** a model that tested the clients.
- **Symptom:** an HTTP feed read that spanned a partition and a `markets apply` showed a new account's trade under `A1048577`.
- **Cause:** the config lease was checked only when the request arrived, and the page came before the new markets.
- **Fix:** feed and status reads of both gateways, and the drop copy, report a group only if the gateway has all its definitions.
  Otherwise a read fails with `NO_QUORUM`, and the drop copy reads the page again.
- **Cost:** none.
- **Test:** `HttpResubmissionTest.groupUnderNewerMarketsIsNotReportedWithOlderOnes`.
