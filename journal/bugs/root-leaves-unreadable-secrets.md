# `token rotate` and `cluster renew` as root left secrets that the nodes could not read

- **Found by:** a model that tested the operator's tools.
- **Symptom:** In a service user's directory, the new tokens and keys belonged to root, so the nodes exited at their next start.
- **Cause:** `AtomicFiles` kept the owner of every file but a secret.
- **Fix:** A replaced secret keeps its owner, and still gets the mode 0600.
- **Limits:** A secret that did not exist, such as a new node's key, belongs to the user who runs the command.
- **Cost:** None.
- **Test:** `AtomicFilesTest.rootKeepsTheOwnerOfASecret`, which needs root.
