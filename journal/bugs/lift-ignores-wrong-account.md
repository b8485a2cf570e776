# A `DELETE` without the halt's account got 200, and the halt stayed

- **Found by:** a model that tested the HTTP API.
- **Symptom:** `DELETE /v1/kill-switch?haltId=N` for the halt of one account succeeded, and that account stayed halted.
- **Cause:** Without `account`, the request means the switch for all accounts. That was off, which is also what a repeated lift finds.
- **Fix:** If the named switch is off and another one is on with that ID, the lift fails with `CONFLICT`.
- **Cost:** None. The lift already read every switch.
- **Test:** `LeglockClientTest.liftFailsIfItsIdBelongsToAnotherSwitch`.
