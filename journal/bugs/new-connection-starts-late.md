# Submissions on a connection that opened during a pause started after their timeout

- **Found by** a model that tested [the fix for early timeouts](start-timeout-comes-early.md), which had widened this bug of the same release.
  321 of 600 pipelined groups with a `timeoutMs` of 1,000 committed 5 s late.
- **Cause.** `ArrivalClock` assumes a blocked sender only after 250 ms without a read, and counted that from the accept. The bytes that
  had waited in the client's socket therefore counted as new.
- **Fix.** It counts from when the connection entered the accept queue.
- **Cost.** After a stall, such a connection's input counts as old until 100 ms after its congestion ends, as on any other.
- **What remains.** A connection that the kernel's full accept queue delays has no arrival time at the server. One stress run had 221 late groups,
  probably for that reason, and a run with a larger `somaxconn` had none. With `somaxconn` 32 and 100 connections during a 5 s pause, the 33 that the kernel
  accepted got `START_TIMEOUT`. The other 67 connected only after the pause, and committed. That breaks no promise, since `timeoutMs` counts from the arrival.
- **Test.** `StallArrivalTest.stallAgesTheBlockedOutputOfAConnectionThatWaited`.
