# Ballots missed the deadline behind a full peer session

- **Found by:** a model that tested the venues.
- **Symptom:** with every coordinator dead and 3,000 locks between two venues, 3,494 of 5,914 locks were late, by up to TTL +
  4.1 s.
- **Cause:** the second venue deferred its ballot for only 600 ms, and only while its own queue was full, so it preempted
  every ballot whose PREPARE was still queued. A ballot took three messages in one direction, and the pacer passes about
  6,000 in 2 s. Nothing bounded the locks.
- **Fix:** a heartbeat reports the age of its sender's backlog. A venue defers a ballot that may be in that backlog, unless
  the shard answers. The second of two venues ends its lock on ACCEPT, which saves the third message. A queued request of an
  ended lock is dropped. `RecoveryBudget` refuses a lock that its sessions could not end in time, from the limits of both
  venues, the measured round trip and the sync delay.
- **Failed attempts:** a budget from the fastest recent round trip admitted one window too many (TTL + 2.24 s in simulated
  time). Treating a message that was queued in the same poll as a backlog let only one lock act in each scan (3.2 s). Several
  groups in one message were ruled out, because the throttle counts instructions.
- **Found in the fix:** a model that tested it showed that a venue admitted one-venue locks without knowing its witness's lower
  limit. A witness now announces each change, and a venue with such locks asks once a second.
- **Cost:** with the default throttle a pair of venues holds at most about 2,900 locks of two-venue groups, or 1,900 of
  larger ones. That falls to 1,700 with 80 ms round trips, and to 190 with a stalled disk. Further groups abort with
  `VENUE_REFUSED`. Busy venues exchange ten heartbeats a second. `Accept` and `PeerHeartbeat` each have one more field.
- **Still open:** locks that were admitted before a venue lowered its throttle, or before its disk or link slowed down, can
  end late if the coordinators die while those locks are open.
- **Result:** on real processes, none of 5,665 locks was late, and the longest took TTL + 1.73 s. A full budget can still end late
  [after a partition](full-budget-late-after-contact.md).
- **Test:** `RecoveryDeadlineTest`, `BallotTest`, and the mutant `LEARN_WITHOUT_OWNER` of `commit.pml`.
