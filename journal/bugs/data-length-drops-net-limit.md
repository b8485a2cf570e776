# A wrong data length removed a FIX list's net limit

- **Found by:** a model that tested the clients.
- **Symptom:** a list that ended with `354=7|355=Zürich|20010=-500`, whose text has 6 bytes, committed beyond its net limit.
- **Cause:** QuickFIX/J extends a data field to the first delimiter after its stated length, so the field absorbed the next one.
- **Fix:** a request gets a Reject if any value ends with a delimiter and a complete field. Comparing lengths would miss a length
  that is too large by exactly one field.
- **Cost:** EncodedText cannot end with such bytes.
- **Test:** `FixSessionTest.rejectsIntactMessageWithUnparsableField`.
