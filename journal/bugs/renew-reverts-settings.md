# A renewal reverted the settings that each host had edited

- **Found by:** a model that tested the operator's controls.
- **Symptom:** `accountCount` was raised in each host's file. The bundles of a later `cluster renew` set it back, so the
  resubmission of a committed group in a new account got 400.
- **Cause:** A process merged such an edit only in memory, under the same revision. So an unedited copy of that revision
  was as valid as the edited one.
- **Fix:** A node that leads the config log commits an edit of only the cluster-wide settings as the next revision, with
  the author `(cluster.yaml)`. Earlier copies are then older, and are ignored. `cluster renew` first fetches the config
  if a node answers, and refuses to revert an uncommitted edit of that node. Nodes that were rolled back and edited now
  fork the history, so `recover` ranks its inputs by their last other change. A process whose ignored file names its
  data directory refuses to start on another.
- **Rejected:** The fetch alone fails once the certificates have expired, and does not help a host that is rebuilt from
  an old bundle. The first version committed the leader's whole file. A model that tested it edited `dataDirectory` on
  each host for only that host's node, and the other two nodes then started empty. That version's fetch also failed
  without `ca.pem`, so a renewal could not turn TLS on.
- **Cost:** An edit spreads from the leader's host before the other hosts restart. If a command commits first, the edit
  must be repeated, which a warning in the log says.
- **Test:** `ConfigFileEndToEndTest`, `ConfigStoreTest.commitsNoEditOfAProcess` and
  `refusesToLeaveTheDataDirectoryOfAnOutdatedEdit`, and
  `ConfigMergeTest.prefersABackupToTheSettingsThatRolledBackNodesCommitted`.
