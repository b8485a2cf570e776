# The first outcome of a trade date synced on the lane's thread

- **Found by:** a model that tested the storage.
- **Symptom:** With syncs delayed by 500 ms, a group with a new date caused an election, and other groups aborted.
- **Cause:** The lane created the date's group file while it applied the entry, and waited for its syncs.
- **Fix:** The archive's writer thread creates the file. Until then its records are read from memory, and are not durable.
- **Cost:** None. A lane still syncs when it opens a partition that already exists, at a start or for a replica that returns.
- **Test:** `ManyPartitionsTest.leavesTheCreationOfAGroupFileToTheWriter`.
