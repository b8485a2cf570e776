# A group that waited in admission was aborted instead of refused

- **Found by:** a model that tested the commit protocol.
- **Symptom:** with `timeoutMs` 3,000 and no session budget, a group ended `ABORTED` with `START_TIMEOUT`, which used up its ID.
- **Cause:** the client repeats an attempt that is unanswered for 500 ms, and from 1 s on asks for an outcome. The leader then
  logged an abort, although it held the earlier attempts and could refuse them all.
- **Fix:** a retry that joins its own waiting submission asks for no abort. A client with an unanswered attempt elsewhere still
  retries, and then gets one. The client reports a refusal as soon as every attempt has been refused, also during a backoff.
- **Limit:** a retry that is in transit when the wait ends still causes the abort.
- **Cost:** one more round trip for a client that does need the abort.
- **Test:** `StartSchedulingTest.retryOfAQueuedGroupIsRefusedWithIt`.
