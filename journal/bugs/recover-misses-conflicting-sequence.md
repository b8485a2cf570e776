# `recover` missed one in 2^31 conflicting sequence numbers

- **Found by:** a model that reviewed the storage code.
- **Symptom:** two IDs with equal 31-bit hashes counted as one owner of a sequence number, so neither was renumbered.
- **Cause:** `SequenceOwners` kept four bytes for each group.
- **Fix:** it keeps 63 bits of the seeded hash.
- **Cost:** eight bytes of scratch file for each group.
- **Test:** `SequenceOwnersTest.distinguishesIdsWhoseSeededHashesHaveEqualIntegerFolds`.
