# A blocked stderr hung a lane

- **Found by:** a model that read the logging calls.
- **Symptom:** with stderr on a full pipe, one malformed connection stopped the lane that logged it. The node then ignored SIGTERM for over 7 s.
- **Cause:** the logger writes on the calling thread, also before a fatal halt.
- **Fix:** a server writes stderr on a thread of its own, through a buffer of 1 MiB. A caller waits at most 10 ms, and not at all behind a backlog. An exit waits at most 1 s.
- **Cost:** output beyond the buffer is dropped, and its size is reported.
- **Test:** `NonBlockingOutputTest`, and `BlockedStderrEndToEndTest` for the wiring.
