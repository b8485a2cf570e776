# An SDK venue on one thread never refused a late RESERVE

- **Found by** a model that tested the venues, with books that take 2 ms for a lock.
- **Symptom.** Locks were taken over 1 s after their group's TTL, and every vote reported a delay of 0.
- **Cause.** Only the mailbox between two threads measured the input delay.
- **Fix.** `InputDelayMeter` measures it on one thread, from the start of the batch of socket reads.
- **Failed attempt.** Measuring from each sender's first message hid the wait behind other senders: 135 of 2,120 locks were still late.
- **Cost.** One clock read for each message. A message that arrives during a long batch counts as older than it is.
- **What remains.** A venue on one thread with an `EngineDecorator`, such as the simulator, still gets no delay.
- **Tests.** `InputDelayMeterTest`, `VenueHostTest`.
