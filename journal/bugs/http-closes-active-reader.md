# The HTTP idle timer closed a connection that was still reading

- **Found by:** a model that tested the clients.
- **Symptom:** a 24 MB feed page, read at 200 KB/s, ended after 18 MB.
- **Cause:** a response counted as progress once, when it was queued.
- **Fix:** the idle check counts a decrease of the unsent bytes as progress. It first tries a write itself, because Linux reports a
  socket as writable only when a large part of its buffer is free.
- **Cost:** none.
- **Test:** `SlowReaderTest`.
