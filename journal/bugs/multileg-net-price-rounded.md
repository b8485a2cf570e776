# Trailing zeros in OrderQty rounded a multileg order's net price

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** with 38=100.00000000, a net price of 0.00000073 was reported as 0.000001.
- **Cause:** the price's scale was the amount's less the quantity's, and the quantity kept the zeros that the sender wrote.
- **Fix:** the zeros are removed, and the price has at least the scale of the legs' fills, also for a fractional OrderQty.
- **Cost:** none.
- **Test:** `NamedInstrumentTest.trailingZerosOfOrderQuantityDoNotRoundTheNetPrice`.
