# `cluster status` is healthy while a revocation waits for dead former nodes

- **Found by:** a model that tested config changes.
- **Symptom:** `token rotate` times out on a [dead former placement](dead-placement-blocks-revocations.md), and `cluster status` prints "The cluster is healthy."
- **Cause:** `ClusterHealth` skips drained processes, and does not ask the config log for its former placements.
- **Fix:** Open, and not attempted.
- **Test:** `DrainEndToEndTest.BlockedRevocation`, which is expected to fail.
