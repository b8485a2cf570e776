# A truncated index run halted a running node

- **Found by:** a model that tested the storage.
- **Symptom:** The next lookup ended the process with an `InternalError` that named no file.
- **Cause:** The summaries are mapped. A read beyond the file's end, or of an unreadable sector, raises SIGBUS.
- **Fix:** Lookups, scrubs and merges catch the error and mark the run as damaged, which rebuilds it. Opening verifies the
  summaries with ordinary reads. In compiled code the faulting read returns an arbitrary value, and HotSpot throws later.
  The line's check word rejects that value, and `FileMapping.throwPendingFault` then enters the JVM's runtime, so that the
  error arrives inside the handler. If a JVM delivered it later, the node would stop as before, with no wrong answer.
- **Rejected:** Ordinary reads cost a system call for each run in every lookup. A copy in memory grows with the archive.
- **Cost:** None on the path without a fault.
- **Test:** `UnreadableFileTest.rebuildsARunThatIsTruncatedWhileItIsMapped`, which repeats the fault as the code warms up.
