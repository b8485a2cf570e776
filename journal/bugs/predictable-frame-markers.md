# A record could turn a torn tail into corruption

**Found by** a model that reviewed the storage code.

**Symptom.** A record contained the frame marker of its own offset, and a power loss tore its frame. The reader took the record
for a later frame, reported corruption, and the whole log was quarantined.

**Cause.** A marker depended only on the segment number and the offset, and traders choose bytes of a record.

**Fix.** Log segment version 3 adds a random salt to the header and to every marker. Segments of version 2 are read and continued
unchanged, so an upgraded log gets a salt with its next segment. `ledger drop` keeps the salt of a segment that it rewrites,
since a concurrent reader may have the old header.

**Cost.** 12 bytes for each segment.

**Tests.** `FileLogTest.tornRecordCannotImitateALaterFrame`, and `FileFixtureTest.appendsToALogSegmentOfVersionTwo` for the old format.
