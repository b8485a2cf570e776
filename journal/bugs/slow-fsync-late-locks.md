# Ballots preempted each other on slow disks and links

- **Found by:** a model that tested the venues. The slow link was a known limit.
- **Symptom:** with 220 ms fsyncs and no coordinator, locks ended at TTL + 2.8 s. With 400 ms of extra delay, they took 13 s
  in simulated time.
- **Cause:** each of five messages waited for the sync in progress and for its own. A phase then outlasted the stagger and
  the backoff of 700 ms.
- **Fix:** PREPARE to a peer waits for no sync, and ACCEPT only for the owner's promise, unless it replaces the final report.
  Three syncs remain. The backoff grows to at most 1.2 s with the measured round trip and sync delay.
- **Result:** the longest lock in simulated time is TTL + 1.51 s with 220 ms fsyncs, and 1.75 s with 260 ms. Two venues with
  400 ms of extra delay end a lock within 2 s.
- **Cost:** after the owner of a ballot dies, a slow venue waits up to 500 ms longer.
- **Still open:** four or five messages in sequence must fit into 2 s, so slower steps still end locks late.
- **Test:** `RecoveryDeadlineTest` and `BallotTest`. They replace `BallotStaggerTest`, whose allowance for the sync before
  PREPARE is gone.
