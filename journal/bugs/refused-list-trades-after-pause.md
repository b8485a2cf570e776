# A FIX list traded after its resent copy was refused

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** a gateway was paused while it read a burst of lists. Another gateway refused the resent copies as stale after 7 s.
  When the first resumed, a few of those lists traded, 12 s after they were sent.
- **Cause:** `ListService` checked the age, and then gave the client a relative timeout, which the client counted from a new
  clock reading. A pause between the two readings was lost. The HTTP gateway and `leglock submit` had the same interval.
- **Fix:** `LeglockClient.trySubmitBefore` takes an absolute monotonic deadline, and all three callers use it. A list's deadline
  is the earlier of 1 s after its bytes [arrived](pipelined-submission-starts-late.md) and the moment when it is 5 s old.
  A message that waits behind a sequence gap keeps its own arrival time.
- **Cost:** a list that waits over 1 s in a stalled gateway or behind a gap is refused with `START_TIMEOUT`. It used to start
  until it was 6 s old.
- **Test:** `StartDeadlineTest`.
