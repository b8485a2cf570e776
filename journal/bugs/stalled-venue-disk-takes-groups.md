# A venue with a stalled disk went on taking groups, which all aborted

- **Found by** a model that read `VenueLink`. It was shown in a unit test.
- **Cause.** A logon reply waits for no sync, so the leader saw timely answers, and never counted the venue as late. Each group locked
  liquidity at its other venues for a lease, and used up its ID.
- **Fix.** A venue whose sync has taken a second longer than the TTL reports that it takes no locks. Groups are then refused with
  `VENUE_UNAVAILABLE`, and the venue is not ready.
- **Rejected.** Counting only votes at the leader: a group that another venue refuses first looks unanswered too.
- **What remains.** While each sync is longer than the TTL but shorter than that, groups abort with `LEASE_EXPIRED`.
- **Test.** `StalledDiskTest`.
