# An account that flooded at under 320 requests/s was never demoted

- **Found by:** a model that checked the promises one by one, at a venue that admitted about 35 groups/s.
- **Symptom:** one account sent 91% of the requests, and the four others committed 11 to 21% of their groups.
- **Cause:** a flood needed over 32 requests in one interval of 100 ms.
- **Fix:** an interval with too few requests to decide continues, for up to 2 s.
- **Not fixed:** an account with at most 16 requests/s at a shard is not demoted. Without a minimum, a trader's five orders would be a flood.
- **Cost:** on a quiet shard, a demotion can outlast the flood by up to 4 s.
- **Test:** `FloodDetectorTest`.
