# Respelling an account changed every ExecID

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** after a markets file changed an account's letter case, repeated fills had new ExecIDs, and would be booked twice.
- **Cause:** the merge replaced the entry under its index, and reports format the current name.
- **Rejected design:** an ExecID in one fixed case would change those that earlier releases have reported.
- **Fix:** an account or a venue keeps its stored spelling.
- **Cost:** the letter case of a name cannot be corrected.
- **Test:** `MarketsFileTest.accountsAndVenuesKeepTheirSpelling`.
