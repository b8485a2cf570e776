# With one node paused, a config change named running processes as unreachable

- **Found by:** a model that tried to reproduce a `token create` that once waited 40 s for a paused config leader. That did not recur in six runs.
- **Symptom:** "4 processes get it only when they are reachable again, such as C0", while only C1 was paused.
- **Cause:** the first poll took the paused node's 3 s timeout, so it was also the last, and its answers were from the moment of the commit.
- **Fix:** the command asks the processes that reported an old revision once more.
- **Test:** `ConfigDistributionTest`.
