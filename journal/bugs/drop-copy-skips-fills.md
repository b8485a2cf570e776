# A drop copy skipped fills after its consumer restarted

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** a QuickFIX/J consumer restarted during a backlog, asked for a resend, and never got up to 9,808 fills.
- **Cause:** the sockets and the consumer's queue held more than the 8 MiB of the resend store. The gateway gap-filled the evicted
  reports and continued from its own cursor.
- **Rejected designs:** a Logout leaves a stock engine in a loop. Resending the stored rest first would give the consumer cursors
  that lie beyond fills which it lacks. Rebuilding each report under its old number needs the feed to repeat its page boundaries.
- **Fix:** `CursorHistory` keeps a bounded set of cursors by MsgSeqNum. If a resend reaches an evicted message, the gateway gap-fills
  all numbers that it has used, rewinds the feed to before that message, and sends the fills as new messages with PossResend.
  A feed that fails for 30 s, as on a drained or cut-off node, now ends the session with a Logout instead of silence. A step is
  bounded in reports instead of groups, so large groups cannot overflow the output buffer.
- **Failed attempt:** the first version kept the cursors beyond a rewind, so a second ResendRequest for a later range moved the
  feed forward again. A model that tested the fix found that. A rewind now removes them.
- **Cost:** some fills arrive twice, under the same ExecID.
- **Test:** `DropCopyTest.reportsAgainTheFillsThatTheStoreHasEvicted`. The Logout after 30 s has no test.
