# After a cold start, a follower did not tell an added venue of an abort

- **Found by** a model that reviewed [the followers' answers](follower-withholds-outcome.md).
- **Symptom.** While one venue was unverified, a node without a quorum sent no FORGOTTEN to a venue with a higher number. An aborted
  lock there waited, although the venue reached a node that knew the outcome.
- **Cause.** Such a venue may have joined the config after the cold start. It then has no bound, and only the leader knew that it was verified.
- **Fix.** The leader logs each verification, and the state keeps the verified venues until the next cold start or recovery. That entry
  precedes the BEGIN of each later group of the venue, so a replica that has the outcome also has the verification.
- **Rejected.** Answering every venue without a bound. An unverified one may hold the lock of a lost, committed group, whose sequence number
  the shard has since skipped.
- **Cost.** The snapshot lists the verified venues, and each leader logs one more command for an added venue.
- **Test.** `AddedVenueTest.tellsTheVerifiedVenueOfAnAbortWithoutALeader`.
