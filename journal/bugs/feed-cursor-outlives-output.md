# The cursor file of `feed` was durable before its output

- **Found by:** a model that tested the command line.
- **Symptom:** After a power loss on the reader's machine, the output file held only NUL bytes, and the next run printed
  nothing.
- **Cause:** The cursor was synced, but stdout was only flushed. Also, a run that appended to an incomplete line
  corrupted its first outcome.
- **Fix:** If stdout is a regular file, `FeedOutput` syncs it before each cursor, and ends an incomplete last line at
  the start.
- **Cost and limits:** One more sync for each page. Bytes that a pipe has accepted are up to its reader.
- **Test:** `FeedOutputTest`, and `TradingFilesEndToEndTest.feedStartsANewLineAfterAnInterruptedWrite`.
