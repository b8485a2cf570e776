# One trader's colliding IDs caused elections and failed other accounts' groups

- **Found by:** a model that reviewed the storage code. Another showed it on a cluster.
- **Symptom:** After 8,000 UUIDs that start with `01d2ee0a-e40a-48dc`, bursts of more caused four elections in 15 s, and
  18 to 30% of another account's groups were refused.
- **Cause:** The index used the shard's hash, which has no key. A lookup read every record with that hash, on the lane's thread.
- **Fix:** The index uses SipHash-2-4, keyed with the 63 random bits in each group file's header. Tables in memory that
  store a hash use a random key for each process. `GroupId` is `Comparable`, so a `HashMap` keeps colliding IDs in a tree.
  The shard's hash is unchanged, so a client can still choose its groups' shard.
- **Rejected:** A seed for komihash, which promises nothing against chosen input. A random `hashCode`, which would make
  the simulation and the split of a trace between load generators differ between processes. Guava has SipHash, but every
  trader who embeds the client would get that dependency.
- **Cost:** Index runs have version 3. The first start reads every group file to rebuild them, before its shard serves:
  6 million groups took 4.3, 4.5 and 3.9 s on one thread. Together with the
  [file cache](trade-dates-exhaust-descriptors.md), a miss in `ArchiveBenchmark` takes 769, 755 and 761 ns of CPU, against
  668, 625 and 572 ns before. An append takes 373 to 441 ns, against 352 to 462 ns. The runs alternated, with 6 million
  groups, at a load average of 70 to 100.
- **Test:** `CollidingIdsTest`, and `GroupIdHashTest`, whose expected values come from OpenSSL.
