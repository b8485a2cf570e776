# A config of 3 MB halted the nodes at every start

- **Found by:** a model that tested the operator's controls.
- **Symptom:** `cluster apply` of 22,294 tokens was committed, and each replica that applied it halted with "exceeds the
  limit: 3145728 code points", in its replay too. Separately, a long history outgrew the 16 MiB frame to a gateway or a
  venue.
- **Cause:** The log entry indents the config and is larger than the request. Nothing parsed it before the commit, and
  the parser kept its default limit.
- **Fix:** The parser has no limit, so a log that has such an entry opens. A new config has at most 4 MiB, also as the
  first revision or as an edit at a restart. The leader parses each requested entry before it proposes it. A gateway or
  a venue gets only the last 50,000 changes and its own version's, without their details. The whole
  history has [at most 48 MiB](full-history-refuses-changes.md).
- **Cost:** None below these limits.
- **Test:** `ConfigSizeTest`.
