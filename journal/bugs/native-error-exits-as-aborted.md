# After a failed native allocation, `submit` exited with the code of ABORTED

- **Found by:** a model that tested the clients, by lowering the data limit of a running `submit`.
- **Symptom:** exit code 1, although 99 groups had committed and none had aborted. An invalid option in `LEGLOCK_OPTIONS` gave `status` the same code.
- **Cause:** HotSpot calls `exit(1)` for both, so the [handler of Java errors](jvm-error-exits-as-aborted.md) never runs.
- **Fix:** for these two commands, the JVM kills itself after a fatal error, which gives 137. The launcher first tries the user's options, and exits with 2.
- **Rejected:** a launcher that stays as the parent and maps the codes. A SIGKILL or SIGSTOP of it would leave the JVM trading.
- **Not fixed:** the JVM still writes its report to stdout. It exits with 1 if it cannot even start the shell that kills it.
- **Cost:** one more JVM start if `LEGLOCK_OPTIONS` is set.
- **Test:** `LauncherScriptTest.reportsNoAbortAfterAFatalErrorOfTheJvm`.
