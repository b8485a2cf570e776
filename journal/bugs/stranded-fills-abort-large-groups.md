# A dead venue's groups make large groups on other venues abort

- **Found by** a model that reviewed [the bound on open fills](oversized-outcome-stops-nodes.md).
- **Symptom.** While the groups that wait for a dead venue hold 32 MiB of fills at a shard, a group with over 256 bytes of fills aborts
  with `VENUE_REFUSED`, although it avoids that venue. It takes about 60 open groups of 50,000 fills each when the venue dies.
- **Cause.** A snapshot holds every open group in one frame, so all of them share one bound. A stranded group must keep its fills.
- **Failed attempt.** Counting only the open groups whose venues are all among the new group's passes the test. But each set of venues then has a
  bound of its own, and the snapshot has none: it grew from 16 MiB with one pair to 23 MiB with two. The trial did not reach the frame's 64 MiB,
  above which no replica catches up. Each such vote also scanned every open group.
- **Why it is open.** A share for each venue fails, because a stranded group also counts at its live venues. Keeping half
  of the bound for recent groups would halve it without faults, and fail again at the second dead venue. A full fix sends a snapshot in
  several frames, and stores open fills outside the heap.
- **Test.** The expected failure `VoteValidationTest.commitsALargeGroupThatAvoidsTheVenueOfTheStrandedGroups`.
