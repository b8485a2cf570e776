# A node with a hung gateway client thread was reported healthy

- **Found by:** a model that reproduced the known limitations.
- **Symptom:** with that thread stopped by ptrace, the node answered no submission, and `/ready` returned 200.
- **Cause:** only the threads that own a log were probed.
- **Fix:** each gateway's client thread is probed too, and the process is not ready after 5 s without progress.
- **Limit:** the event loops of the HTTP and FIX servers have no probe.
- **Cost:** one task a second for each client.
- **Test:** `StallDetectorTest.blockedThreadWithoutALogFailsReadiness` covers the monitor. Only a run with ptrace covers the wiring.
