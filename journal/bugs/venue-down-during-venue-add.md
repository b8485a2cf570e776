# A venue that missed the first new venue could not start

- **Found by:** a model that tested recovery.
- **Symptom:** V01 was down while `markets apply` added a venue. At each start it then exited with "was created with
  venueCount=2, but this process has venueCount=3".
- **Cause:** The merge of the newer `cluster.yaml` with the stored revision took three venues from the file, and the
  absent markets from that revision. Without markets, every venue counts as an initial one.
- **Fix:** The merge takes only the stored revision's venues from the file. The others arrive with their revision. Nodes
  use the same merge.
- **Cost:** None.
- **Test:** `ConfigStoreTest.takesNoVenueFromTheFileOfALaterRevision`.
