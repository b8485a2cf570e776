# Release 0.3.0 ran on data that 0.4.0 had used

- **Found by:** a model that ran upgrades with the earlier releases.
- **Symptom:** Six of seven earlier processes kept running. No damage was seen.
- **Cause:** The directory's version was unchanged, and a file has its new version only once it is rewritten.
- **Fix:** The first start raises the data directory to version 4, which 0.3.0 refuses.
- **Cost:** None.
- **Test:** `IdentityFixtureTest.raisesVersionThree`.
