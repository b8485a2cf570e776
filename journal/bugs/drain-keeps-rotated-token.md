# A drain during a rotation left the node's token valid

- **Found by:** a model that tested the operator's controls.
- **Symptom:** Between `token rotate` and `--finish`, `node replace C2` printed that the token was revoked, but the
  token with which C2 ran still traded and set the kill switch.
- **Cause:** The drain removed the name `service-C2`, which the rotation had given to the new token.
- **Fix:** Every change also removes the retired service tokens of drained nodes. `token revoke` still accepts a retired
  name, which is how an operator ends one leaked token before `--finish`.
- **Cost:** None.
- **Test:** `TokenEndToEndTest.rotationAndDrainRevokeTokensUnderOtherNames`.
