# `token rotate` and `cluster renew` as root left secrets that the nodes could not read

- **Found by:** a model that tested the operator's tools.
- **Symptom:** In a service user's directory, the new tokens and keys belonged to root, so the nodes exited at their next start.
- **Cause:** `AtomicFiles` kept the owner of every file but a secret.
- **Fix:** A replaced secret keeps its owner, and still gets the mode 0600.
- **A second case:** `node add` and `markets apply` as root left a new process's credentials to root. A new secret under `credentials`, and its directory, now get
  the owner of `credentials`. Taking the owner of any parent directory would give the CA's key to whoever owns the directory in which root creates a cluster.
- **Cost:** None.
- **Tests:** `AtomicFilesTest.rootKeepsTheOwnerOfASecret` and `rootGivesOnlyNewCredentialsToTheOwnerOfTheOthers`, which need root.
