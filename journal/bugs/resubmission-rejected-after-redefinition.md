# An unchanged resubmission was rejected after `markets apply`

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** a committed group, sent again unchanged, got `CONFLICT` or `INVALID` and no fills after a new multiplier, strike
  price or currency, or after a new symbol made its lower-case symbol ambiguous.
- **Cause:** the order was read and validated only under the current definitions, before its ID was looked up.
- **Fix:** `Markets.forResubmission` reads an order under a stored group's definitions. The FIX gateway compares that reading
  (`OrderTerms`), and HTTP looks up the ID of a group with an ambiguous symbol. For legs that once shared a currency, the leader
  checks the currency after its lookup, on every interface.
- **Limit:** `leglock submit` and `Markets.createLeg` validate before they contact a shard. Their error for an ambiguous symbol or
  an earlier definition's value says that an earlier submission may have traded.
- **Cost:** an invalid FIX order retains its text until it is answered.
- **Tests:** `NamedInstrumentTest`, `HttpResubmissionTest.symbolThatBecameAmbiguousGetsOnlyItsStoredOutcome`,
  `MarketsFileTest.legsThatOnceSharedACurrencyReachTheirShard`.
