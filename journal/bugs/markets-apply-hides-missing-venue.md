# `markets apply` blames the config log when a venue is missing

- **Found by:** a model that tested waivers.
- **Symptom:** The error said that a node cannot write to the config log, although all were ready.
- **Cause:** `ConfigClient` keeps the last node's reason, so a follower's replaces the leader's.
- **Fix:** Open, and not yet attempted.
- **Cost:** None.
- **Test:** the expected failure `markets_apply_hides_missing_venue`.
