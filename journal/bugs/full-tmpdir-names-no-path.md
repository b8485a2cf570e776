# With a full temporary directory, `submit` named no path

- **Found by:** a model that tested the command line.
- **Symptom:** It printed only "No space left on device", which could also have meant its output, after groups had traded.
- **Cause:** Only one of its two temporary files described a failed write.
- **Fix:** Both name `java.io.tmpdir`, and say that nothing was submitted.
- **Cost:** None.
- **Test:** `GroupSpoolTest.namesTheTemporaryDirectoryIfItCannotBeWritten`.
