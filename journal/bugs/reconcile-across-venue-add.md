# `reconcile` reported missing legs at a venue that was added while it ran

- **Found by:** a model that ran two operator procedures at once.
- **Symptom:** Each group with a leg at the new venue was reported as executed only at its other venues.
- **Cause:** The command reads the ledgers of the config at its start, but compared outcomes of any venue.
- **Fix:** It skips a group that has a venue outside that config. Such a group began after the start, and the next run compares it.
- **Cost:** None.
- **Test:** `BackupRecoveryTest.reconcilesNoGroupOfAVenueThatWasAddedAfterItsStart`.
