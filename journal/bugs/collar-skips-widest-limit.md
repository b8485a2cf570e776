# An explicit limit of 0.01 passed the price collar in a group with `maxNetCost`

- **Found by:** a model that followed leads from reading the code.
- **Symptom:** Such a sale committed, where a limit of 0.02 got `LIMIT_EXCEEDED`. Its fills were still checked.
- **Cause:** A FIX leg without LegPrice is encoded as the widest limit, so admission could not tell the two apart.
- **Fix:** The FIX gateway marks the legs without a price in `OrderDetails`, and only those are exempt from the collar
  and valued at the reference price.
- **Cost:** One byte for each FIX group. A Java leg from the undocumented `Markets.createNetPricedLeg` equals one with that
  explicit limit, so it is now refused under a collar or a notional limit, as a model that tested this fix showed.
- **Test:** `OrderDetailsTest.collarRefusesAnExplicitLimitAtTheWidestPrice`.
