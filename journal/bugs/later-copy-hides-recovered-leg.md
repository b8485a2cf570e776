# `recover` checked a copy for reused sequence numbers, and the venue restarted on another ledger

- **Found by:** a model that tested the fix of halt-hides-recovered-leg.md.
- **Symptom:** V00 was rolled back and halted. `recover` got a later copy of its ledger with `--accept-incomplete V00`. V00 then started on its own disk, without its legs.
- **Cause:** The shard accepted any ledger that ended no later than the copy.
- **Rejected:** Refusing a differing copy despite `--accept-incomplete`, which would remove that option's purpose. Reading the venue's own ledger works only on its host.
- **Fix:** If the digests differ, or the host serves none, the venue's bound is 0. Any disk but an empty one then stops the shards until a recovery has read it, and `recover` says so.
- **Cost:** A venue that starts on the copy itself, or on an older disk, needs a second `recover`. The first fix covered only differing digests,
  so a ledger that was only unmounted during the recovery could still return without its legs.
- **Test:** `RecoveryEndToEndTest.stopsTheShardsIfAVenueStartsOnALedgerThatDiffersFromTheGivenCopy`, with and without a digest.
