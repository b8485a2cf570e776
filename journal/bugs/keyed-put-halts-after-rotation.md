# After `token rotate`, a copy of a keyed PUT restored a lifted halt

- **Found by:** a model that read the kill switch, and one that tested the HTTP API.
- **Symptom:** The copy got 200 and halted trading, in place of 422 `CONFLICT`.
- **Cause:** The call ID is a hash of the key and the token's name, and a rotation renames `admin` to `admin-retired-7`.
- **Fix:** The hash takes the name without that suffix, so the old and the new secret share their keys.
- **Rejected:** The secret's hash, under which a retry with the new `admin.token` would be a new halt. And no token at all, under
  which one caller's lifted key would make another caller's halt fail.
- **Limits:** A key belongs to a name. A token that `cluster apply` renames has new keys, and so has one that a rotation finds
  under another name in `admin.token`. A copy then halts, which is the safe direction.
- **Cost:** None.
- **Test:** `LeglockClientTest.keyKeepsItsCallIdWhenARotationRenamesTheToken`.
