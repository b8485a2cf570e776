# A backup after a rollback to an earlier recovery hid the chain's outcomes

- **Found by** a model that tested backups, in the code and then on real processes. No release has it.
- **Symptom.** A cluster is recovered, copied, recovered again, trades, and is backed up. All nodes and venues then return to the copy. `backup` exits with 0
  and writes a full link, and `recover --backup` restores none of the 30 outcomes that only the link before it has.
- **Cause.** `BackupWriter` took any other nonzero feed offset for a later recovery. The offsets are random, so that of an earlier recovery looked the same.
- **Fix.** A recovery skips at least 2^40 sequence numbers past the stored groups and the ledgers. So a shard whose next sequence number is below the
  link's has been rolled back, and `backup` refuses it.
- **Rejected.** The history IDs, which a recovery onto empty nodes starts anew, and the outcome count, which falls if a recovery skips a dropped date.
- **Limits.** A recovery without the chain's last link can still pass the check, and the next full link then hides that link.
  If the ledgers are lost too, and a shard has no outcome since its previous recovery, the check can refuse a whole shard. A new directory then gets the backup.
- **Test.** `BackupChainTest.savesNoFullLinkAfterARollbackToAnEarlierRecovery`.
