# A feed read with `since` omitted outcomes after a failover to a slower clock

- **Found by:** a model that tested clock faults.
- **Symptom:** With `since` at an outcome's `decidedAt`, five later outcomes of the same shard were missing. The new
  leader's clock was 4 s behind.
- **Cause:** A log entry had the leader's wall-clock time, and the feed filters on it.
- **Fix:** A leader never dates an entry before the latest outcome of its shard, if its clock lags by at most a minute.
  Without that bound, one clock that is a year ahead would freeze `decidedAt` for a year.
- **Failed attempt:** Past the bound, the feed filtered on the latest earlier time, which
  [returned extra outcomes](feed-since-returns-earlier-outcomes.md).
- **Cost and limits:** A `since` from another clock needs a margin, because a shard cannot tell a slow clock from an
  earlier decision.
- **Test:** `TradeDateTest.feedFromATimeMissesNothingAfterTheClockStepsBack`, which had expected the omission.
