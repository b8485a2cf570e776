# The remedy for a reused sequence number lost the trades of open groups

- **Found by:** a model that tested the fix of halt-hides-recovered-leg.md. It was a regression of that fix.
- **Symptom:** Two histories had used the same numbers, and the later one ended in a power loss. After the refused ledgers were moved aside, one executed
  group had no outcome and no execution, and others were committed with one leg. In another run, groups stayed PENDING for ever.
- **Cause:** Only archived groups and ledger events counted as owners of a number. So another group was stored under an open group's number, or the open group was
  renumbered, which the shard does not store. A COMMIT decision was also left to venues whose locks the remedy then removed.
- **Fix:** The reply to the stop lists the open groups, and each keeps its number against the backup and the ledgers. A COMMIT decision without a verdict
  is aborted if all its locks are in refused ledgers.
- **Cost:** That reply grows by the IDs, to at most about 3 MiB. No format changes.
- **Test:** `ReusedSequenceTest`.
