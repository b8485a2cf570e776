# The API and the page wrote 0.00000001 as 1E-8

- **Found by** a model that traded an instrument with a lot size of 0.00000001.
- **Cause.** `BigDecimal.toString` uses an exponent below 0.000001. The command line's JSON factory avoided it, and the HTTP server had its own. Error messages and
  `limit list` had the same fault.
- **Fix.** `ApiResponse` writes plain decimals, and messages use `Decimals.format`. That keeps the exponent beyond 18 digits, since 1e999999999 would take a gigabyte.
- **Not changed.** `cluster.yaml` keeps the exponent of a limit below 0.000001, because the hashes of stored config revisions cover that text.
- **Also on the page.** Legs have the index that an abort reason names, times have a zone, and long values wrap inside their card.
- **Tests.** `ApiResponseTest`, `GroupJsonTest`, `OperatorPageTest.numbersTheLegsAndKeepsLongValuesInTheirCard`.
