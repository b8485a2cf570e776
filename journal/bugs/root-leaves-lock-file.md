# A command that ran as root left a lock file that the service user could not open

- **Found by:** a model that read the file handling.
- **Symptom:** the first config change as root created `.config.lock` for root with mode 0644. A lock needs write access.
- **Cause:** only files in data directories were given to their owner.
- **Fix:** root gives an empty lock file to the owner of its directory.
- **Test:** `FileLocksTest.rootLeavesALockFileThatTheDirectoryOwnerCanOpen`, which needs root.
