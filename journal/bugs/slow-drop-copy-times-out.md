# A slow drop copy timed out despite its heartbeats

- **Found by:** a model that read the code. The test below reproduced it.
- **Symptom:** a consumer that was behind, and kept sending heartbeats, was disconnected after 2.4 intervals.
- **Cause:** the gateway stops reading while its output is blocked, and a drop copy with a backlog blocks its own output.
- **Fix:** a drop copy is always read. The limit on unread output still bounds the replies that its input can cause.
- **Cost:** none.
- **Test:** `DropCopyTest.heartbeatsKeepASessionWhoseOutputIsBlocked`.
