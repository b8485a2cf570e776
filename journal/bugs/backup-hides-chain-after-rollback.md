# A backup after a rollback to an earlier recovery hid the chain's outcomes

- **Found by** a model that tested backups, in the code and then on real processes. No release has it.
- **Symptom.** A cluster is recovered, copied, recovered again, trades, and is backed up. All nodes and venues then return to the copy. `backup` exits with 0
  and writes a full link, and `recover --backup` restores none of the 30 outcomes that only the link before it has.
- **Cause.** `BackupWriter` took any other nonzero feed offset for a later recovery. The offsets are random, so that of an earlier recovery looked the same.
- **Fix.** A recovery skips at least 2^40 sequence numbers past the stored groups and the ledgers. So a shard whose next sequence number is below the
  link's has been rolled back, and `backup` refuses it.
- **Rejected.** The history IDs, which a recovery onto empty nodes starts anew, and the outcome count, which falls if a recovery skips a dropped date.
- **Limits.** If the ledgers are lost too, and a shard has no outcome since its previous recovery, the check can refuse a whole shard. A new directory then gets the backup.
- **Test.** `BackupChainTest.savesNoFullLinkAfterARollbackToAnEarlierRecovery`.

## After a recovery that lacked the last link

That recovery also skips sequence numbers, so it passed the check, and the next full link hid the outcomes and drops of the last link.

- **Fix.** Before it names a full link after a recovery, `backup` compares it with the chain (`ChainComparison`). It refuses if a recovery from the chain would add or complete
  an outcome, or drop a date. It decodes both once, keeps 8 bytes a group in a scratch file, and reads by ID only the groups that are rebuilt or have another number.
- **Rejected.** Storing the link's ID in the shard at a recovery: another format, and a recovery from the ledgers alone, which loses nothing, could not extend the chain.
  Letting `recover` read every link: it would need the order of several histories, and no link could ever be deleted.
- **Limits.** The full link still supersedes the submitter and the reason of a rebuilt group, and the other outcome of an ID that ran twice. It has the cluster's halts.
- **Test.** `BackupChainTest.savesNoFullLinkAfterARecoveryThatLackedTheLastLink`.
