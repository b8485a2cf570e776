# One invalid FeedCursor made every later drop copy Logon fail

- **Found by:** a model that followed leads from reading the code.
- **Symptom:** after a Logon with an invalid cursor, each Logon without a cursor was logged out with the same error.
- **Cause:** the Logon replaced the session's position before anything had validated the cursor.
- **Fix:** the cursor replaces the position only after a read has accepted it. Only the cluster can validate it, so the Logon is
  still acknowledged first.
- **Cost:** none.
- **Test:** `DropCopyTest.invalidCursorKeepsThePosition`.
