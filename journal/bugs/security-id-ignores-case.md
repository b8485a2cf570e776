# An order traded with another instrument's SecurityID

- **Found by:** a model that followed leads from reading the code.
- **Symptom:** an order with SecurityID(48) `BRKA` committed for the instrument whose `securityId` is `BRKa`.
- **Cause:** both values were converted to upper case.
- **Fix:** the case is kept. As with a symbol, an order may write the value all in lower case.
- **Cost:** earlier releases stored the value in upper case, so orders with a mixed-case ID are rejected until the markets file is
  applied again. Resubmissions over FIX still get their outcomes.
- **Test:** `MarketsFileTest.securityIdKeepsItsLetterCase`.
