# `recover` did not store the backup's outcome of a group that was open in the log

- **Found by:** a model that read `loadBackup`. It suspected another ID in a ledger, which is harmless. A unit test showed the bug with another ID in the archive.
- **Symptom:** A first recovery stores an aborted group of another history under the sequence number of an open group. A repeat with a backup then
  printed `ran twice` for the open group and left it open, although the backup had it as committed.
- **Cause:** The archived group replaced the open one as the owner of the number, so the backup's group was renumbered. A shard stores an open group's
  outcome only under its own number.
- **Fix:** Open groups become owners last.
- **Cost:** None.
- **Test:** `ReusedSequenceTest.keepsTheSequenceOfAGroupOfTheBackupThatIsOpenInTheLog`.
