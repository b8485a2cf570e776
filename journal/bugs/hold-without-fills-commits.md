# A yes vote without fills committed

- **Found by** a model that followed leads from reading the code.
- **Symptom.** An SDK venue whose `Hold.fills()` was empty committed a group past its `maxNetCost`, and the outcome lacked a leg.
- **Cause.** The leader checked only that a fill's leg index existed. The ledger's codec checked sums and prices, but not
  for an empty list, and only in venues that use the SDK.
- **Fix.** `VenueOrder.checkFills` checks the legs, quantities, prices and fill count. The SDK calls it before it votes, and
  the leader for every yes vote. The leader also replaces a no vote's leg and venue if they are not the voter's.
- **Failed attempt.** The SDK first voted no on every invalid hold. That hid defective books from the certifier, which passed
  a venue that ignores sell limits. The SDK now exits, as it did for a wrong sum, and votes no only for too many fills.
- **Cost.** The leader decodes the group once for each vote instead of once in all. This was not timed.
- **Tests.** `VoteValidationTest`, `BookCallsTest`.
