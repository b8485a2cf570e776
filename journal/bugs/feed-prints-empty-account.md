# A running `feed` printed an empty name for an account that its token had gained

- **Found by:** a model that tested the command line.
- **Symptom:** After `cluster apply` added a named account to the token, its outcomes had `"account":""`.
- **Cause:** A node hides the accounts that a token lacks, but the client cached that table under the hash of the
  complete one, and took an empty name for a definition.
- **Fix:** A hidden name counts as missing. The client keeps such a table only for one config revision, a node announces
  the revision that changes a grant, and an older node refuses the query.
- **Cost and limits:** A client with hidden accounts fetches their table after every config change.
- **Test:** `TradingFilesEndToEndTest.runningFeedNamesAnAccountThatItsTokenGains`.
