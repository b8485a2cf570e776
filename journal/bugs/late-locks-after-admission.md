# Locks end late if their session worsens after admission

- **Found by** a model that listed the documented limits of termination.
- **Symptom.** With the coordinators down, locks end after TTL + 2 s, with the right outcome, in two cases within the assumptions of P3:
  1,300 locks whose `windowLimit` falls from 500 to 200, and 2,000 locks whose link gets 100 ms slower.
- **Cause.** The [recovery budget](ballots-exceed-deadline.md) applies at admission. A window then waits for a heartbeat's round trip and
  140 ms, so a session carries at most 60% of its limit, and less on a slow link.
- **Why it is open.** An admitted lock cannot be withdrawn, and each needs a message. So no rule survives an arbitrary cut. A pacer that does not
  wait for the round trip [overflowed a paused peer](paused-peer-gets-retransmissions.md). A budget for 300 ms links would admit about 200 locks
  instead of 2,900, and [smaller budgets](full-budget-late-after-contact.md) were tried and rejected.
- **Failed attempt.** A pacer that frees a window 140 ms after sending it, with at most three windows unconfirmed, ends both cases in time. But a
  paused peer then reads several windows at once: 200 messages in 100 ms at a limit of 50, and 1,000 at 500. That breaks the throttle, and fails two tests of
  `PeerPacerTest` and `endsTheLocksAfterAPeerWithALowLimitResumes`. Only the reply tells a slow link from a paused peer.
- **Not bugs.** Steps of over 300 ms are outside the assumptions of P3, and at 300 ms a lock ends in time. A RESERVE that the network
  delays past its lease can take a lock, which has its own TTL and ends like any other.
- **Tests.** In `RecoveryDeadlineTest`, `endsALockOverTheSlowestAssumedLink`, and the expected failures `endsTheLocksThatPrecedeALowerLimit`
  and `endsTheLocksThatPrecedeASlowerLink`.
