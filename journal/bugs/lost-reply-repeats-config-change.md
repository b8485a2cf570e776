# A config change ran twice after a lost reply

- **Found by:** a model that followed up leads from reading the code.
- **Symptom:** One `node add` added two nodes when its reply was lost and another change came before the retry. A `limit
  set` would overwrite a later limit in the same way.
- **Cause:** The leader recognized only a repetition of the newest revision. It answered an older one with a conflict,
  on which the command applied its change again.
- **Fix:** The leader computes the hash that the proposal would have, and returns the change if the history has it. A
  leader that is behind the proposal answers `NO_QUORUM`, so a conflict always means that the proposal is never
  committed. A rejected token on a commit is reported as "may or may not be committed".
- **Cost:** None.
- **Test:** `ConfigReplicationTest.repeatedProposalReturnsItsChangeAfterALaterOne`.
