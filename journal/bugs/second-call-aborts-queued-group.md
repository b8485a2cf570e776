# A second call for a queued ID was aborted with the first

- **Found by:** a model that tested admission.
- **Symptom:** With a second request that had 25 s left, the ID was aborted at the first one's timeout. Revoking the
  first request's token also aborted it.
- **Cause:** A waiting submission kept only the first submitter and deadline, and another call's retries turned its
  refusal into an abort.
- **Fix:** A refusal concerns only the first call. Every other call is admitted again with its own request.
- **Cost:** A second call needs its own rate permit.
- **Test:** `StartSchedulingTest.refusalOfAWaitingCallLeavesAnotherCallOfTheIdWaiting`.
