# A rotation left the replaced `admin.token` valid

- **Found by:** a model that tested the operator's controls.
- **Symptom:** If `admin.token` held a token with another name than `admin`, that token still worked after `token rotate
  --finish`.
- **Cause:** The rotation retired entries by name, but overwrote files.
- **Fix:** It also retires the entry that has the hash of each overwritten file, under a name such as
  `admin-file-retired-7`.
- **Rejected:** Appending `-retired-7` to any name: `--finish` would then revoke a trader's token that happens to end
  so.
- **Cost:** Until `--finish`, the history lists that token under its retired name.
- **Test:** `TokenEndToEndTest.rotationAndDrainRevokeTokensUnderOtherNames`.
