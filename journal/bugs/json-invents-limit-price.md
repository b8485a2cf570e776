# JSON showed a limit price that a FIX leg never had

- **Found by:** a model that built the FIX order terms.
- **Symptom:** a multileg leg without LegPrice had the widest limit of its instrument as `limitPrice`, such as `0.01`.
- **Cause:** the venue gets that limit, and nothing told it from a price that a trader gave.
- **Fix:** an outcome or a `PENDING` status omits `limitPrice` for a leg that its submitter's `OrderDetails` mark as unpriced.
- **Limits:** a rebuilt outcome and one of an earlier release have no such mark, and no disk has one. They show the limit that the venue
  got, which the fills did have to meet.
- **Cost:** a reader must accept a leg without `limitPrice`.
- **Test:** `GroupJsonTest.omitsOnlyTheLimitThatAFixLegDidNotHave` and `TradingRoutesTest.pendingStatusOmitsTheLimitThatAFixLegDidNotHave`.
