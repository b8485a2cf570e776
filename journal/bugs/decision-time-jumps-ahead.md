# `decidedAt` jumped a minute ahead, long after a clock was corrected

- **Found by:** a model's check of a recorded history. It came from the [fix for omitted outcomes](feed-since-omits-outcomes.md).
- **Symptom:** A leader's clock was 90 s ahead for 5 s. From 30 s later, 868 outcomes had a `decidedAt` of up to 60 s ahead. Their locks and trades were right.
- **Cause:** A leader dates no entry before its shard's latest outcome if that is at most a minute ahead. A far-ahead outcome came within that minute later.
- **Fix:** Once an entry has been over a minute before that outcome, a replica remembers this, and compensates only against the previous entry.
- **Limits:** A replica that has applied no such entry, as on an idle shard, cannot tell that outcome from a clock that is now behind.
  Nor can one that was rebuilt from a snapshot since: a model saw times 46 s ahead once such a node led. Neither can any replica after a step of under a minute.
- **Cost:** None.
- **Test:** `TradeDateTest.correctedClockDoesNotJumpToTheTimeOfOneThatWasFarAhead`.
