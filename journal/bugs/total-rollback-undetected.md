# A rollback of all nodes and venues is not detected

- **Found:** by a model that reproduced the documented limits. After every disk was restored from one copy, a committed ID read NOT_FOUND and
  traded again, and the status was healthy.
- **No fix is possible in the cluster.** Take a second run that loses power at the moment of the copy and starts at the time of the restore. Its
  disks, clocks and messages are those of the first. In it the cluster must serve, and the ID is new. So the first run gets the same answers.
- **Rejected:** A counter outside the data directory is restored with a copied machine, and lost by a sound one that moves. A client that
  sends the last position that it saw would protect only itself, and only until it restarts.
- **What helps:** The [history ID](../history-id.md) refuses any disk from before the rollback that returns later. `recover` with a later backup
  restores the outcomes, and reports each ID that ran twice.
