# Rewriting a file lost its symbolic link and its mode

- **Found by:** a model that reviewed the dependencies.
- **Symptom:** A new revision replaced a linked `cluster.yaml` by a plain file, and reset a mode of 0640 to 0644.
- **Cause:** `AtomicFiles` renamed a new file with fixed permissions over the path.
- **Fix:** It replaces the link's target, and copies the mode, group and owner. A secret is always 0600. The link itself
  is still replaced if the target has another owner or its directory is read-only. A user who cannot assign the owner or
  the group still writes 0644, so that the previous owner can read the file.
- **Cost:** None.
- **Test:** `AtomicFilesTest`.
