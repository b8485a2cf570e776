# One stranded group made a venue's next restart replay all later traffic

- **Found by** two models, which tested the commit protocol and the venue.
- **How it showed.** A group waited for a dead venue. When its other venue restarted 150,000 groups later, unrelated locks
  there ended after 7 to 10 s. By the code, that venue's verdicts also grew until it started no new ledger segment.
- **Cause.** A watermark passed only groups that had an outcome, and only 4,096 of them. The replay starts at the watermark.
- **Fix.** A watermark also passes a group that is 500 ms old and has no outcome, and the logon lists it as pending
  (`WatermarkExceptions`). The venue keeps its lock and its verdict, and names it in the replay request. The lists are
  delta-encoded and have no limit but the shard's 32,768 open groups.
- **What had to stay true.** The venue reports its lowest pending group as its watermark, so rollback bounds and `recover`
  read what they read before. It can now forget a later group that a rolled-back shard has open, so it reports a listed
  group that it has forgotten. A pending group is archived after the watermark's groups began, so the short replay finds it,
  except for a group from before a recovery, at which the replay then starts.
- **Failed attempt.** That report first answered any logon. In the simulation a delayed logon listed a group that had since closed, and
  the reply stopped an intact shard after a cold start. Only a logon and a reply of the current term now count.
- **Rejected.** Answering an inquiry with the archived verdict: the venue would still take no group during the replay, and its
  state would still grow.
- **Same kind.** A venue on an old disk has a long replay too, and ignores FORGOTTEN until it ends. A page now names the venue's aborted
  groups, so a restored lock ends with the page that has its outcome (`ReplayedAbortTest`).
- **What remains.** That is an early page, unless the group stayed open long after the disk's copy. A replay onto an empty disk still
  keeps a verdict for the whole history.
- **Cost.** About a byte for each stranded group, in each logon and in each watermark entry of the ledger.
- **Tests.** `StrandedGroupTest`, `PendingGroupTest`, two mutants of `replay.pml` and one of the simulation.
  The model has one group and no archive positions, so listing it as pending changes no state there, and only the mutants have such a
  step. The start of the short replay is therefore checked by tests alone.
