# Replay, archive, feed and backup pages exceeded the frame limit

- **Found by** two models that tested the commit protocol and the venue SDK, with a venue that quotes one-lot orders.
- **Symptom.** After groups with about 1,500 fills each, a restarted venue never finished its replay, a restarted replica
  never caught up, and the feed and `backup` failed. Each logged `oversized_frame` and requested the same page again.
- **Cause.** Pages were bounded by a count of groups. The simulator's ten price levels kept every group small.
- **Fix.** The archive's two read methods end a page at 256 KiB, so no caller can forget the bound. `readGroups` returns a
  `GroupPage` with the next position, because a short page no longer means the end. A page always has at least one group.
- **Side effect avoided.** A read starts at an index checkpoint and skips up to 255 records. With short pages, decoding
  their fills for every page would have stalled the lane, so skipped records are decoded without fills.
- **Cost.** The group of a returned record is decoded twice. Skipped records are still read and checksummed.
- **Test.** `LargeOutcomeTest`.
