# An order traded with another instrument's SecurityID

- **Found by:** a model that followed leads from reading the code.
- **Symptom:** an order with SecurityID(48) `BRKA` committed for the instrument whose `securityId` is `BRKa`.
- **Cause:** both values were converted to upper case.
- **Failed attempt:** an exact comparison rejected valid orders after an upgrade, because earlier releases stored the value in
  upper case. A model that tested the fix found that.
- **Fix:** the case is kept. A value that is defined all in upper case also matches another spelling, unless the venue lists that.
- **Cost:** once a markets file is applied again, an ID with lower-case letters matches only as the file spells it.
- **Tests:** the two `securityId` tests of `MarketsFileTest`.
