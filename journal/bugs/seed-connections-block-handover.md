# A restarted node never got its shard back

- **Found by** a model's reproduction of [an earlier bug](handover-timeout-ignores-ttl.md), which failed again on real processes.
- **Symptom.** After `cluster restart --only C0` under load, C0 was healthy and caught up, but did not lead again in 40 s, in three of three runs.
- **Cause.** A gateway's connection to a seed is separate from its connection to the same node as a replica. It answered the
  [surveys'](../leader-paths.md) probes too, which also kept it from closing as idle. A survey compares the numbers of answering
  gateway connections, and nothing dials a seed again after its restart. The leader counted 16 and C0 13, so C0 had worse paths for ever.
  Only shards on lane 0 are affected, since seeds are that lane's endpoints.
- **Wrong guess.** The script's venue has a round trip of 410 ms, and a survey lasts 350 ms. But a path that answers neither replica counts for neither.
- **Fix.** A client answers a probe only from a node in the shard's `nodes`.
- **Test.** `PathProbeTest`.
