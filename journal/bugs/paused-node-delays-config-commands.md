# One paused node delayed `token create` by 10 s

- **Found by:** a model that tested the operator's controls.
- **Symptom:** With one of three nodes paused, `token create` took 10 to 12 s. A revocation was committed only after 6 s.
- **Cause:** Reading the config, committing it and each wait asked every node for its revision, with a timeout of 3 s each.
- **Fix:** A change skips the processes that did not answer its last query, until a step has failed for 1 s or no other answers.
- **Failed attempt:** Asking them again at every repetition of a step. The first check of a revocation usually fails, so
  `token revoke` still took 13 s.
- **Cost:** A node that resumes during the command can be named in the warning although it gets the revision. `token create` now
  takes 5 s and `token revoke` 7 s, of which 3 s are the first query.
- **Test:** `ConfigClientTest.waitsOnlyOnceForAPausedNode`.
