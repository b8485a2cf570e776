# A venue without recent traffic stopped the leader

- **Found by** a model's reproduction of [an earlier bug](stranded-group-pins-watermark.md), whose set-up sends one group to V00 and then 600,000 to other venues.
- **Symptom.** The leader's node exited with `IllegalArgumentException: cannot accept initialValue`. No release had the bug.
- **Cause.** `VenueTraffic` samples every 16th submission, and halves each venue's count at 2,048 samples. It stored the half with
  `Int2IntCounterMap.put`, which rejects 0. So a rare venue stopped its leader after 32,768 submissions, and a busy one that closed or went idle
  after at most about 200,000 more.
- **Why no run showed it.** It needs a venue that a leader has sampled and then hardly sees for that many submissions in one term.
- **Fix.** The count is reduced by an addition, which removes a key at 0.
- **Test.** `VenueTrafficTest`.
