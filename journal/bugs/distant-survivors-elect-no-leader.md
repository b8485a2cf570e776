# Two distant replicas elected no leader

- **Symptom:** With one of three nodes dead and a round trip of 300 ms between the others, the shard served nothing. One replica won 27 elections in 20 s.
- **Cause:** A leader steps down after 150 ms without a majority's reply, counted from its election. The first reply takes a round trip.
  Only a follower's false suspicion lengthened the timeout, and the winner was never a follower.
- **Wrong guess:** It first showed while the winner had an archive gap, which suggested a failing handover. No handover started, and it also happened without a gap.
- **Fix:** Until the term's first commit, the timeout is longer by the time that the last counted vote took. Such a leader serves nothing yet.
- **Rejected:** Counting the step-down as a suspicion. The penalty decays between the elections, so that sufficed at 200 ms, but not at 300 or 500 ms.
- **Test:** `FailoverTest`, with round trips of 200, 300 and 500 ms. All three fail without the fix.
