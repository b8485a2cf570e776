# A full recovery budget ends late after a partition heals

- **Found by:** a model that tested the [recovery budget](ballots-exceed-deadline.md).
- **Symptom:** with the coordinators dead, two venues held as many locks as they admit, and were partitioned for 6 s. The
  last lock ended 2.5 to 2.8 s after the heal with `windowLimit` 50, and 2.0 s with the default. The outcomes were right.
- **Cause:** during the partition both venues start a ballot for every lock, so each lock then takes three messages in each
  direction, where the budget counts two. The first window also waits for a heartbeat, its reply and the hold.
- **Failed attempt:** counting three messages cut the admitted locks from 2,708 to 1,805. In simulated time the last lock
  still ended after 2.15 s instead of 2.80, and groups on three venues after 2.18 s.
- **Second cause:** a partition of under 1 s loses the first window. Its retransmissions wait until the backlog has drained, and
  then take up to 1 s more.
- **Second attempt:** more slack, and an owner of a higher ballot that does not reject a lower PREPARE. The table has the worst simulated
  time after one-way and two-way partitions that end 0.2 to 3.4 s after the TTL, for two venues.

  | Variant | Locks, default throttle | Last lock | With 220 ms fsyncs and `windowLimit` 50 |
  |---|---|---|---|
  | Unchanged (partitions of up to 6 s) | 2,961 | 3.16 s | not run |
  | No answer to a lower PREPARE, four windows fewer | 1,961 | 2.60 s | 2.46 s |
  | The owner answers with its own request, three windows fewer | 1,961 | 2.26 s | 2.90 s |
  | The same, five windows fewer | 1,461 | 1.99 s | 2.90 s |
  | Three messages for each lock, three windows fewer | 1,475 | 1.67 s | 2.64 s |
  | 1 s of slack | 1,211 | 1.84 s | 2.90 s |

- **Why none was kept:** each is still late on a slow disk, where the budget is already one window. Those that suffice on a fast one halve
  the locks of a pair. Groups on three venues fell from 1,536 locks to between 308 and 475. By estimate, the hot venue holds about 300 with each peer at
  the peak, so groups would abort with no fault at all. That was not measured.
- **Not tried:** sending a lost window again, ahead of the backlog, once an unanswered heartbeat shows the loss.
- **Tests:** the expected failures `full_budget_late_after_contact` and `RecoveryDeadlineTest.endsAFullBudgetOfLocksAfterAPartition`.
