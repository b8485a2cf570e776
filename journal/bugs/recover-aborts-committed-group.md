# `recover` aborted a committed one-venue group from an old ledger

- **Found:** by a model that tested recovery. With empty nodes, no backup and a ledger from when the lock was open,
  `recover` stored ABORTED and refused nothing.
- **Cause:** An open lock counted as knowledge of its sequence number.
- **Rejected:** Refusing every undecided group below a watermark: a watermark passes open groups of other venues, so
  most recoveries after a power loss would be refused.
- **Fix:** If the witness's watermark has closed a one-venue group whose outcome no input has, the ledger with the open
  lock is refused as incomplete. Any other undecided group below some ledger's watermark gets the finding `whether they
  executed`.
- **Cost:** A venue that died with such a lock before the nodes were lost has the same ledger as an old copy, so it
  needs `--accept-incomplete` too.
- **Several venues:** No fix is possible if every venue of the group is on an old disk and no node or backup has the outcome. The
  disks equal those of a run in which these venues died with open locks and the group never executed. The finding names the group.
- **Test:** `ClusterRecoveryTest`, which has the expected failure for several venues too.
