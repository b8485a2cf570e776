# A dead venue's groups make large groups on other venues abort

- **Found by** a model that reviewed [the bound on open fills](oversized-outcome-stops-nodes.md).
- **Symptom.** While the groups that wait for a dead venue hold 32 MiB of fills at a shard, a group with over 256 bytes of fills aborts
  with `VENUE_REFUSED`, although it avoids that venue. It takes about 60 open groups of 50,000 fills each when the venue dies.
- **Cause.** A snapshot holds every open group in one frame, so all of them share one bound. A stranded group must keep its fills.
- **Why it is open.** No fix was built. A share for each venue fails, because a stranded group also counts at its live venues. Keeping half
  of the bound for recent groups would halve it without faults, and fail again at the second dead venue. A full fix sends a snapshot in
  several frames, and stores open fills outside the heap.
- **Test.** The expected failure `VoteValidationTest.commitsALargeGroupThatAvoidsTheVenueOfTheStrandedGroups`.
