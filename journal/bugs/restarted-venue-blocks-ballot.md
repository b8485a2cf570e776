# A restarted venue blocks a ballot while the coordinators are down

- **Found by:** a model that reproduced the known limits on real processes.
- **Symptom:** the coordinators die before a decision, and one of two venues restarts on its intact disk. Both keep their
  locks until the shard returns.
- **Cause:** both ledgers have only the vote. They look the same if the restarted venue executed, the client got COMMITTED,
  and the venue returned on a copy from just after its vote. They also look the same if the shard aborted.
- **Fix:** none is possible while an old disk is tolerated. `LIMIT_RESTART_RELEASE` and `LIMIT_RESTART_EXECUTE` in
  `commit.pml` each violate an assertion, although they let the venues share their whole state. The control `INTACT_DISKS=1`
  holds.
- **Rejected:** a ledger position outside the data directory, as proof that the disk is current. A venue that moved to
  another host and came back on a copy would pass it. Executing only after a second venue has accepted COMMIT would remove
  this state, but a lock would then need a peer as well as the shard, and the promise for a dead peer would be lost.
- **Test:** `model/check`, and the expected failure `restarted_venue_blocks_ballot`.
