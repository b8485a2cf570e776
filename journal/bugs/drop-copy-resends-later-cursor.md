# A drop copy resent a cursor before the fills that precede it

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** A consumer restarted inside a batch, and logged on with its saved cursor. It saved the next cursor that it got,
  reconnected again, and never got the start of that batch.
- **Cause:** The resend delivered the stored end of the batch, with its cursor, before the feed restarted from the Logon's.
- **Fix:** A Logon with a cursor discards the stored reports, so a resend is a gap fill and the reports follow from that cursor.
- **Cost:** None.
- **Test:** `DropCopyTest.logonWithACursorResendsNoReportFromAfterIt`.
