# A FIX session got PENDING after the final ListStatus

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** on a gateway that was short of CPU, about one list in 1,000 got 431=3 after 431=6.
- **Cause:** the client library orders its results, but the gateway queued them on its event loop in the order in which their
  callbacks were attached.
- **Fix:** `OpenRequests` shares an outcome with every open request for its ID, in the task that sends the replies. That covers
  PENDING, NOT_FOUND, refusals, conflicts and UNKNOWN. A later UNKNOWN for one of the token's latest 8,192 lists, whose outcome the
  gateway has reported, lists no orders, where it used to show them as PendingNew.
- **Cost:** a map entry for each open ID.
- **Tests:** `StatusOrderTest`, `RepeatedListTest.unknownResultShowsNoPendingOrderAfterTheOutcome`.
