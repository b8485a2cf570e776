# A gap fill skipped the fills of a list and kept its ListStatus

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** After a resend of over 8 MiB, one list was final without some of its ExecutionReports. An initiator sends only open
  lists again, so it never got them.
- **Cause:** The store evicts by chunk, and a chunk can end inside a reply.
- **Fix:** Each chunk records where its first whole reply starts, and the gap fill extends to there.
- **Cost:** One more list to send again.
- **Test:** `ResendStoreTest.neverKeepsTheEndOfAReplyWithoutItsStart`.
