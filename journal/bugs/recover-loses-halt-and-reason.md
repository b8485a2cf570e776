# `recover` without a backup loses halts and fields of outcomes

- **Found:** by a model that reproduced the documented limits. With every node emptied and no backup, a halted account traded after
  `kill-switch off`, and `decidedAt`, the submitter and an abort reason changed. Neither the halt nor `decidedAt` was named.
- **Cause:** Only the nodes and a backup have these. Ledgers are equal whichever account was halted, whoever submitted a group and whatever
  made the shard abort it. So no recovery from these inputs can restore them.
- **Rejected:** Storing them at the venues. Other companies run those, and must not learn of other accounts' controls or of tokens. Encrypted
  copies need a key that survives the loss of every node, which is a backup by another name.
- **Fix:** Only the silence. The findings name `decidedAt`. `recover` ends with a warning that says which controls it cannot know, and lists
  the halted accounts and closed dates. The kill switch for all accounts stays on until the operator lifts it.
- **Test:** `BackupRecoveryTest.namesTheControlsThatItCannotRestoreAndListsThoseThatItHas`. The loss itself stays a known issue.
