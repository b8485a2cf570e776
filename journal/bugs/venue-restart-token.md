# A restarted venue inherited the admin token

- **Found by:** a model that tested the operator's controls.
- **Symptom:** `cluster restart --only V00` failed on a venue's host for lack of `admin.token`. With `LEGLOCK_TOKEN` it
  succeeded, and the venue had that token in its environment.
- **Cause:** The restart always read the shards' health, which needs an admin token, and each child process got the
  whole environment.
- **Fix:** No node or venue that a command starts gets `LEGLOCK_TOKEN`, the venue of `certify` included. Without a
  token, a restart of venues waits only until they are ready.
- **Cost:** A restart on a venue's host does not wait for healthy shards.
- **Test:** `TokenEndToEndTest.restartsAVenueWithoutGivingItOrNeedingAnAdminToken`.
