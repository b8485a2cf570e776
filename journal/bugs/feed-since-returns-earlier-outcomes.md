# A feed read with `since` returned earlier outcomes after a clock step

- **Found by:** a model that checked a recorded history. It came from the [fix for omitted outcomes](feed-since-omits-outcomes.md).
- **Symptom:** After a leader's clock stepped back by 600 s, 39 outcomes in the feed had a `decidedAt` before `since`.
- **Cause:** Beyond a lag of one minute, the filter used the latest earlier decision time in place of the outcome's own.
- **Fix:** The filter compares each outcome's `decidedAt`, and the latest earlier time only finds where to start. After a clock
  that was far ahead, a slow clock is compensated against the previous log entry; before, it was not compensated at all.
- **Rejected:** Never letting `decidedAt` go back. A leader cannot tell whether its own clock is behind or an earlier one was ahead.
  One outcome under a clock that is a year ahead would then misdate every trade of the shard for a year, with no way to correct it.
- **Limits:** A clock that is over a minute behind gives its outcomes a wrong `decidedAt`, and `since` goes by that. The status
  has an error from 5 s on, and a cursor misses nothing.
- **Tests:** `TradeDateTest.feedFromATimeIsExactAfterAStepThatNoLeaderCompensates` and `clockThatWasFarAheadAffectsNoLaterOutcome`.
