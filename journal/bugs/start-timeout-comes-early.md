# `START_TIMEOUT` came long before the timeout

- **Found by:** two models that checked recorded histories. It came from [dating each request](pipelined-submission-starts-late.md).
- **Symptom:** Refusals after 79 to 397 ms of a 1 s timeout, and nine before half of `timeoutMs`.
- **Causes and fixes:** There were four, each of which dated new input too early.

| Cause | Fix |
|---|---|
| A stall of any event loop aged the input of all loops, for as long as it lasted | Each loop has its own `InputDelay`. The listener dates the connections that waited for it. |
| A stall aged all input for four more timer runs, and each run waited for every loop | When a loop notices a stall, each of its sockets records its unread byte count. Later bytes are new. |
| After back pressure, a read of up to 64 KiB had the time of its first byte | `ReadGate` splits a read at each sample |
| The client used a first `Welcome` that had waited in its socket as a reading of the node's clock | After a first round trip of over 100 ms, the link waits for one more |

- **What remains:** A request that arrives during a stall counts from the start of the stall, and the refusal says so. Two runs
  in which it arrives at the start and at the end leave the same bytes in the socket, so any later date starts some groups after
  their deadline. Linux has receive timestamps, but Java's sockets do not expose them, and TCP keeps only the latest for merged segments.
  The same holds for what a blocked sender's socket may have held.
- **Result:** A gateway was paused for 1.3 s, eight times. Of 240 requests in the 30 ms after it resumed, 192 were refused before, and
  3 and 6 in two runs after, all in the first 10 ms. All 280 requests from the start of a pause were refused in each run.
- **Failed attempt:** A fixed gap of 10 µs for each socket between two datings. With 3,200 connections on a starved core, 8 of 14 thread dumps
  were in the dating. The gap is now ten times its duration, and a socket with a backlog is skipped. During a gap, a stall
  ages that loop's input for four timer runs.
- **Cost:** One `ioctl` for each connection of a loop after a stall of 50 ms. A link with a
  round trip of over 100 ms needs one more to open.
- **Tests:** `StallArrivalTest`, whose `inputFromTheEndOfAStallIsNew` is expected to fail, and
  `ClientActorTest.aDelayedFirstWelcomeDoesNotShortenTheStartDeadline`. The first replaces `InputDelayTest`, on real sockets.
  `OverloadedLoopTest.slowDatingOfSocketsLeavesTimeToReadThem` shows the gap.
