# After a short pause, COMMIT was proposed after a lock's TTL

- **Found by** a model that checked recorded histories: with pauses of 55 ms, about one commit in a thousand had a `decidedAt`
  59 to 92 ms after its first lock, with a TTL of 50 ms.
- **Cause.** The leader checked the lease against the time of the batch of input, and stamped and proposed the entry later.
- **Fix.** `CommandLog` reads the entry's time, then the monotonic clock, and replaces each COMMIT whose TTL has ended with ABORT.
  That COMMIT was never proposed, so the early RELEASE is safe (S5). The spacing of entries ends before a lease does. The start
  deadline is checked on a fresh reading too.
- **Rejected.** Stamping `decidedAt` at the last vote: the timestamp would look right, and the proposal would still be late.
- **Failed attempt.** The abort first named no leg, since no venue is at fault. A model that tested it noticed that the API promises one. It names the first.
- **What remains.** A pause can follow any check, so the entry can reach the disks after the TTL. The decision is its timestamp.
- **Cost.** One clock reading for each group and each entry. A group whose last vote precedes a pause now aborts with `LEASE_EXPIRED`.
- **Test.** `LateCommitTest`.
- **The audit** now compares each `decidedAt` with the first reservation (`lease.decided_after_ttl`).
- **Changed test.** `ReleaseAtTtlTest` counts the groups that an unsafe variant breaks. With this fix's timing, one seed has a broken group
  across a cold start, and the shard rightly stops when the venue reports its execution, which ended the count. The variant now also ignores that evidence,
  as its venue already ignores a contradicting verdict. The test asserts nothing about rollback detection, which has its own mutant.
