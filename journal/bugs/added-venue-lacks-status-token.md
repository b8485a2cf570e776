# Coordinator hosts got no status token for an added venue

- **Found by:** a model that read the command line.
- **Symptom:** after `markets apply --host`, only the directory of the new host was written, so the operator page could not list that venue's overdue locks.
- **Cause:** the other hosts were assumed to need nothing but the config.
- **Fix:** the command rewrites every `hosts/HOST`, and says which part to copy. No restart is needed.
- **Test:** `CredentialsEndToEndTest.coordinatorHostsGetTheStatusTokenOfAnAddedVenue`.
