# A delayed copy of a `PUT` restored a lifted halt

- **Found by** a model that reproduced the known limits of the kill switch.
- **Symptom.** A `PUT` was resent to another node, and its halt was lifted. The first copy then arrived and halted trading again.
- **Cause.** Each HTTP request got a new call ID. The client also started a new call if its halt was lifted between two attempts.
- **Fix.** The call ID is a hash of the token's name and the `Idempotency-Key` header. A key whose halt is lifted gets `CONFLICT`,
  so that a caller who reuses one does not believe that trading has stopped.
- **What remains.** Without a key, a late copy equals a new request and must halt.
- **Test.** `KillSwitchEndToEndTest.resentPutWithAnIdempotencyKeyDoesNotRestoreALiftedHalt`.
