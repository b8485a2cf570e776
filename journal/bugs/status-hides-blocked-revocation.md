# `cluster status` was healthy while a revocation waited for dead former nodes

- **Found by:** a model that tested config changes.
- **Symptom:** `token rotate` timed out on a [dead former placement](dead-placement-blocks-revocations.md), and `cluster status` printed "The cluster is healthy."
- **Cause:** Health skips drained processes, and only the config log's leader knows for which former placements it waits.
- **Fix:** That leader sets `config_revocation_blocked` once it has kept a placement of a finished move for 5 s. The status and the operator page show it as an error.
  Without the delay, a status in the half second after any move would fail.
- **Cost:** Such a cluster is unhealthy until the operator acts, although it trades. The 5 s start again with each revision and each leader.
- **Test:** `DrainEndToEndTest.BlockedRevocation`.
