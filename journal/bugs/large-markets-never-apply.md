# A large `markets apply` deposed each config leader

- **Found by:** a model that tested the clients.
- **Symptom:** With 8 venues of 100,000 instruments, the command repeated "the config log's leader changed" until it
  timed out. A config of 3 MB did the same on a loaded machine.
- **Cause:** The leader validated and described the change on the Raft thread. Its followers elected another leader
  after 100 ms without a heartbeat, before the entry was appended.
- **Fix:** `ChangeValidator` works on the request's thread, with a snapshot of the leader's state. The Raft thread only
  checks that the parent is still current. An entry that the leader creates by itself is kept for its next term. Storing
  a committed revision and fetching its tables can still cost a leadership or a lease, but not the change.
- **Cost:** One more thread hand-off for each change.
- **Test:** `ConfigSizeTest.validatesAChangeOnTheThreadOfTheRequest`.
