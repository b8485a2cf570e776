# `cluster down` missed a process with a long command line

- **Found by:** a model that tested the operator's controls.
- **Symptom:** It exited with 0, and left running a venue whose class path had over 4 KiB.
- **Cause:** The check of a PID needs the last two arguments, and the JDK reads only one page of `/proc/PID/cmdline`.
- **Fix:** `ServerProcess` reads the whole file.
- **Cost:** None.
- **Test:** `ClusterCommandEndToEndTest.downStopsAProcessWithALongCommandLine`.
