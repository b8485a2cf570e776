# After any recovery, a stranded group made a venue's replay long again

- **Found by:** a model that fixed halt-hides-pending-group.md.
- **Symptom:** If a pending group had got its outcome since the venue's last watermark, the replay scanned every later group, so locks could end late.
- **Cause:** A recovery reorders outcomes, so the short replay was off on a recovered shard, for ever.
- **Fix:** Each recovery ends with a gap in the sequence numbers. A group above the last gap was not reordered, and gets the short replay.
- **Cost:** None. A group below the last gap still starts the replay at its own number, which is the only bound on its position.
- **Test:** `StrandedGroupTest.scansNoGroupsBetweenForAPendingGroupThatBeganAfterARecovery`.
