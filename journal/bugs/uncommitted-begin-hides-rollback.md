# A former leader's uncommitted BEGIN hid a lost trade

- **Found by:** The simulation, in 1 of 4,000 seeds (474 at 135adb59). The leader was cut off, and the other two replicas committed a group and returned on old
  disks, while its venues were down. The former leader, still in its term, proposed the same ID on another venue, with the same sequence number. It won
  the next election, which committed that BEGIN, and aborted the group. So a committed ID got the outcome ABORTED.
- **Cause:** The bounds of a cold start came from the whole log, including entries that only its own election had committed. Venues are compared by
  sequence number, so each such BEGIN hid one lost group. The returning venues would have passed their verification.
- **Fix:** A logon names the first sequence number of its term. A venue stores that once for each term, and reports the last term of which it knows a number (`KnownTerms`).
  A bound has the last term of the log, which every replica derives when it applies `StartTerm`, so no log entry changes. A later term at the venue stops the shard.
  An inherited group that none of its venues knows of has no lock, so its abort waits for a read quorum without delaying any venue.
- **Still open:** An abort among the uncommitted entries is applied before the new term begins, and is reported until a venue stops the shard.
- **Options:**

  | Option | Result |
  |---|---|
  | A leader remembers what it had applied when it lost its term (a6a54672, reverted) | Misses a leader that has restarted, and a follower with its entries |
  | Each term skips more numbers than a leader can have uncommitted | Not built. The skip can itself be uncommitted, and `recover` and the replay must tell it from lost groups. |
  | The venue reports the term of its last logon | Stops a shard that lost an idle term (`REPORT_LOGON_TERM`) |
  | The venue reports the term in which it learned its highest number | Not built. A peer's PREPARE after an ordinary power loss would count for the new term. |
  | Terms are compared without their first numbers | Not built. Terms can start again after `recover`, and a venue's old disk would then stop the shard. |

- **A wrong guess:** The first model required a stop whenever the venue knows a lost number. It can learn one from a later leader's watermark. The read quorum needs only the venues that got it from its own leader.
- **Tests:** `VenueQuorumTest`, `AssigningTermTest`, `term.pml` with four mutants, and the simulation's `loss_with_deposed_leader`.
  That script seldom gets its leader to propose in time. An earlier form of it caught both Java mutants in 1 of 900 seeds, and the current one in none of 300, so they are marked rare.

Seed 6053 of a build just before the fix also violated DURABILITY, with two replicas on old disks and the third cut off, and its trace shows this cause.
The fault schedule has changed since, and that seed no longer fails even without the fix, so it does not test it.
