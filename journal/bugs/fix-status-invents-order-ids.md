# Another FIX gateway reported ClOrdIDs that the client never sent

- **Found by:** a model that reproduced the recorded bugs.
- **Symptom:** A ListStatusRequest at a second gateway showed `basket-1` and `basket-2` for `buy-17` and `sell-18`.
- **Cause:** Only the memory of the first gateway had them.
- **Fix:** `OrderDetails` travels in the submitter, so the BEGIN, the snapshot, the outcome and a backup store it, and
  no comparison of terms sees it. A pending status carries it too. A flag above the range of the call ID keeps all
  earlier bytes valid.
- **Cost:** Each FIX group stores its ClOrdIDs. Group file 5 and shard log entry 3; a group file of version 4 is not
  rewritten. A copy with the same terms and new ClOrdIDs still gets the fills under those, with the same ExecIDs:
  rejecting them could make the client trade again.
- **Test:** `RepeatedListTest.anotherGatewayReportsTheClientOrderIdsThatStartedTheList`, `OrderDetailsTest`.
