# `submit` needed heap for each group of a file

- **Found by:** a model that tested the [check for repeated IDs](json-file-repeats-id.md).
- **Symptom:** A file of 1.5 million groups exhausted a heap of 96 MiB.
- **Cause:** That check kept a hash table on the heap. So did the CSV reader's check for rows that are not adjacent.
- **Fix:** Both use `IdTable`, which moves to a mapped temporary file beyond 1 MiB.
- **Cost:** At 10 million groups, each table is a file of 256 MiB. Its earlier sizes take as much again until a garbage collection.
- **Test:** `GroupSpoolTest.findsARepeatedIdAmongMoreGroupsThanTheHeapCouldHold`.
