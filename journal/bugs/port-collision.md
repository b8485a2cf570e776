# Parallel tests sometimes took each other's ports

- **Found by:** the build, and models that ran many clusters at once.
- **Symptom:** `cluster up` failed on a port in use.
- **Cause:** A command reserves the ports that it allocates only until it exits. While a cluster was stopped, the
  allocator of another one found its ports free. This is from reading: no failed run recorded who held the port.
- **Fix:** The test JVM takes over the reservations of each cluster that it creates.
- **Cost:** None. Two local clusters of a user can still overlap if one is created while the other is stopped: for 60
  ports each, about one time in 200. `--base-port` avoids that.
- **Test:** `CliClusterTest`.
