# The orders of a conflicting list were reported filled

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** a second gateway got a copy of a committed list with other ClOrdIDs and another net limit. It reported those
  ClOrdIDs as filled, and later rejected the ones that had traded.
- **Cause:** `RecentLists` kept a copy's ClOrdIDs after that copy had started nothing, and compared only a hash of the legs.
- **Fix:** it compares all terms, and forgets the ClOrdIDs of a copy that started nothing. A ClOrdID is known to be new, and is
  rejected, only on the gateway whose copy provably started the group, which the outcome's submitter shows.
- **Cost:** a changed copy of a list that is still pending gets only the ListStatus, and no rejection of its new orders. Each
  remembered list holds its legs.
- **Test:** `RepeatedListTest.conflictingCopyLeavesNoClientOrderIds`.
