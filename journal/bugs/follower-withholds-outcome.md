# A node that stored an outcome did not tell a venue while it had no quorum

- **Found by** two models, which tested recorded histories and the venue.
- **How it showed.** The last running node answered clients with COMMITTED, while a venue that reached it kept its lock.
- **Cause.** A replica passed a venue's request only to a leader, and dropped it if there was none.
- **Fix.** A replica that serves stored outcomes answers an inquiry, a ballot or an intent report from its applied state, with
  the fills or with FORGOTTEN (`FollowerResponder`). It does so even if it knows a leader, which it may be unable to reach. It has no
  session, so the venue takes these two answers outside one, like a replay page. Rule S12 still applies.
- **Why it is safe.** `replay.pml` already lets both messages arrive at any time after the outcome, from no particular term.
- **Same kind.** [An added venue got no FORGOTTEN](follower-withholds-abort.md).
- **Cost.** A retransmitted request can get one answer from each follower, which the venue's throttle does not count.
- **Tests.** `FollowerOutcomeTest`, `SessionLayerTest`.
- **The checker** excused such a lock for as long as the shard had no quorum. It no longer does if the venue reaches a replica that
  certainly has the outcome (`LockDeadlinesTest`).
