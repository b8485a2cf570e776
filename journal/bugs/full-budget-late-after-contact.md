# A full recovery budget ends late after a partition heals

- **Found by:** a model that tested the [recovery budget](ballots-exceed-deadline.md).
- **Symptom:** with the coordinators dead, two venues held as many locks as they admit, and were partitioned for 6 s. The
  last lock ended 2.5 to 2.8 s after the heal with `windowLimit` 50, and 2.0 s with the default. The outcomes were right.
- **Cause:** during the partition both venues start a ballot for every lock, so each lock then takes three messages in each
  direction, where the budget counts two. The first window also waits for a heartbeat, its reply and the hold.
- **Failed attempt:** counting three messages cut the admitted locks from 2,708 to 1,805. In simulated time the last lock
  still ended after 2.15 s instead of 2.80, and groups on three venues after 2.18 s.
- **Still open:** two windows fewer as well would probably suffice, and would halve the locks of a pair. That was not tried.
  Neither was dropping the queued PREPAREs of the lower ballot.
- **Test:** the expected failure `full_budget_late_after_contact`.
