# An HTTP refusal had no `lookedUp`

- **Found by:** a model that tested the clients.
- **Symptom:** a cut-off node answered a traded ID, sent with a token that was newer than the partition, with 503 `NO_QUORUM` and no
  `lookedUp`. A client that tests for `false` concluded that nothing had traded.
- **Cause:** only results of the client library got the field. The router and the parser throw exceptions, which bypassed it.
- **Fix:** `RequestRouter` adds `lookedUp: false` to every exception of the submission route, and `TradingRoutes` adds the field to
  every other error except `CONFLICT` and status 504.
- **Limit:** the node does not consult its own outcomes for a token that it does not know, since anyone could then probe IDs.
- **Cost:** none.
- **Test:** `HttpResubmissionTest.refusalOfANewTokenOrNameWithoutALeaseIsNotLookedUp`.
