# Submissions in the accept queue traded after their timeout

- **Found by:** a model that tested the [limit on accept batches](connection-burst-crash.md).
- **Symptom:** 1,200 connections each sent a submission with `timeoutMs` 300 during a pause of 1 s, and 30% of them committed.
- **Cause:** the listener no longer emptied its queue in one iteration, and `InputDelay` forgets a stall after four timer runs.
- **Fix:** while batches are full, each accepted socket gets the arrival time of the first batch. It applies to the bytes that the
  socket has when it becomes active.
- **Cost:** during an accept backlog, the first request of a new connection can be refused early.
- **Test:** `AcceptQueueTest`.
