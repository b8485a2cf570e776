# `venue certify` passes a venue whose `execute` returns its lots

- **Found by:** a model that reproduced the known limitations.
- **Symptom:** the example venue, changed to release each slice in `execute`, is `CERTIFIED`.
- **Why it is open:** the certifier sees only messages, and its books must have a steady depth. A correct venue whose maker
  replaces each executed lot at once sends the same votes and fills as the broken one, for every request. So any check that fails
  one fails the other.
- **What a fix needs:** another contract, in which the venue lists an instrument that nobody replenishes. Every integration that
  passes today would have to add one.
