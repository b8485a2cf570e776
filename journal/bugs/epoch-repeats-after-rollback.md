# No group settled after a rollback that lost only a term

- **Found:** by two models that tested the commit protocol and the venues. All nodes returned to a copy after which nothing had traded.
  Committed groups stayed open, and the shard refused everything at 32,768 of them while it read healthy.
- **Cause:** The new leader had the lost leader's term. A running venue kept the lost leader's higher epoch, so none of its
  acknowledgements counted. It also kept that leader's transit times.
- **Rejected:** Making the leader resign. A delayed logon of the lost leader would then fence the current one.
- **Fix:** A logon has a random ID of its leadership. A venue that sees a second ID in one term takes that leader's epoch and
  starts a new transit timer.
- **Cost:** 9 bytes in each logon.
- **Test:** `AbandonedHistoryTest.acknowledgesInTheEpochOfASecondLeaderOfOneTerm`, `HistoryIdTest.givesTwoLeadersOfOneTermDifferentIds`.
