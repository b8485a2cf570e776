# The FIX gateway of a drained node rejected orders that had traded

- **Found by:** a model that checked request histories under faults.
- **Symptom:** after `node replace`, a repeated list at the removed node got ExecutionReports with 150=8 and `UNAUTHENTICATED`.
- **Cause:** the drain revokes the gateway's own token. `ListService` rejected the orders for every error except a refusal without
  a lookup, and `UNAUTHENTICATED` is no refusal.
- **Fix:** the test is inverted: after a submission, orders are rejected only if a leader looked the ID up. A rejection of the
  gateway's token counts as a refusal without a lookup on both gateways, so a node that stores the outcome answers `UNKNOWN`.
  Without a config lease, or after the session's token changed, an account error rejects no order either.
- **Limit:** a list that is not marked as resent, and names an unknown or forbidden account, still has its orders rejected. A lookup
  would disclose another account's IDs. The text says that the ID was not looked up.
- **Cost:** none.
- **Tests:** `RepeatedListTest.gatewayWithARevokedTokenRejectsNoOrder`, `HttpResubmissionTest.gatewayWithARevokedTokenDeniesNoOutcome`.
