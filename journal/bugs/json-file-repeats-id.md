# A JSON file traded one of two different groups with one ID

- **Found by:** a model that read the command line.
- **Symptom:** `submit FILE` committed the first line and rejected the second, although it promises to submit nothing if a line is invalid.
- **Cause:** only the CSV reader looked for a repeated ID, and before `--trade-date` applied.
- **Fix:** `GroupSpool` keeps a checksum of the terms of each ID. An equal copy stays valid.
- **Cost:** a table of all IDs, which at first [exhausted the heap](submit-exhausts-heap.md).
- **Test:** `GroupSpoolTest`.
