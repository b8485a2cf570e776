# The lock history reported a discarded lock as expired

- **Found by** a model that read the code.
- **Symptom.** An overdue lock of a dropped trade date read `EXPIRED`, although its group may have committed.
- **Cause.** `OverdueLockQueue` mapped every state but `EXECUTED` to `EXPIRED`.
- **Fix.** A discarded lock reads `UNKNOWN`.
- **Test.** `OverdueLockTest`.
