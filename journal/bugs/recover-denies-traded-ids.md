# A venue that the config got after a cold start counted as verified

- **Found:** by a model that tested recovery. Once `recover` had reinstated a config with a later venue, a rolled-back
  shard refused committed IDs as never begun, or logged aborts for them.
- **Cause:** A cold start sets bounds for the venues of its config, and `RollbackDetector` took every venue without a
  bound for verified.
- **Rejected:** Stopping the shards before the config step: nodes with a rolled-back config pass no request to a shard.
- **Fix:** While any bound remains, a venue that may have been added since is unverified until its logon reply has
  passed the check of this leader. Until then it gets no answer or watermark either.
- **Cost:** While some venue is unverified, each new leader waits for one logon of an added venue.
- **Test:** `AddedVenueTest`.
