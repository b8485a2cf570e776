# `markets apply` reactivated a numbered venue that the file omitted

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** After V01 was retired, applying the unedited output of `markets list` activated it, and groups traded
  there. A suspension ended in the same way.
- **Cause:** `MarketsFile` gave an omitted numbered venue the status `ACTIVE`.
- **Fix:** It keeps its current status.
- **Cost:** To reactivate a numbered venue, the file must list it.
- **Test:** `MarketsFileTest.unlistedNumberedVenueKeepsItsStatus`.
