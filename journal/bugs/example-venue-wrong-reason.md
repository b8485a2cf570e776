# The example venue reported `LIQUIDITY_LOCKED` with no other group

- **Found by:** a model that tested venues.
- **Symptom:** two legs of 6,000 lots on an idle book of 10,000 were aborted with `LIQUIDITY_LOCKED`.
- **Cause:** the lots that the order's earlier legs had locked counted as available.
- **Fix:** they are subtracted. The `liquidity` and `restore` checks of `venue certify` now test this.
- **Cost:** a venue that copied the mistake fails certification.
- **Test:** `ExampleVenueEndToEndTest.passesCertification`.
