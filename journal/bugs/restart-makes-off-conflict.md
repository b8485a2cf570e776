# `kill-switch off` fails with CONFLICT if the nodes restart during the call

- **Found by** a model that killed the nodes as soon as the command had connected.
- **Symptom.** CONFLICT, although the halt was older than the command. The halt stays on, and a repeat lifts it.
- **Cause.** A leader orders an "off" against a halt on its own monotonic clock. A process that started after the request
  knows only that the halt is older than itself.
- **Not fixed.** In another run, someone turns the switch on between the command's start and the kill. The restarted nodes have
  the same log and get the same request, and must not lift that halt. Only the time of day in the log differs.
- **Rejected.** Reading the halt ID first and lifting by ID: the read also comes after the restart, so it would lift that later
  halt. Comparing times of day: a clock step would lift it too. Another error code: the documented retry of `setHalted` ends
  only at success or CONFLICT, and would never end.
- **Changed.** The error names the restart as a cause. `liftHalt` and `DELETE`, whose caller has the ID, are not affected.
