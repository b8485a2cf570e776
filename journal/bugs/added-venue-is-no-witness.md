# The first venue of a grown cluster had no witness

- **Found by:** a model that tested the venues, and one that tested the FIX gateway.
- **Symptom:** in a cluster that was created with one venue, a one-venue lock at V00 stayed open for as long as the
  coordinators were down. The checker excused it.
- **Cause:** the witness depended on the venue count at the cluster's creation, so that an old disk could not change it.
- **Fix:** V00 uses V01 as soon as its config has it. A shard logs `AddWitness` before it answers the replay of V01, and V01
  stores no intent of V00 before that. The shard then ignores a report that V00 made without asking its witness. The checker
  expects a witness in every cluster of two or more venues.
- **Rejected:** using only the current config. V00 could release with the witness, return on a disk with the old config, and
  report no intent. The shard would then commit the group (`ADDED_STALE_REPORT`). A venue's config lease does not prevent
  that, because any one node renews it.
- **Cost:** once V01 has started, a restarted V00 needs it for one-venue groups with a COMMIT decision, as in any other
  cluster. `check` no longer excuses locks from before the second venue.
- **Test:** `WitnessTest`, `AddedWitnessTest`, and `witness.pml` with `ADDED=1`.
