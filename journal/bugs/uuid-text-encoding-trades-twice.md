# A UUID that was encoded as text traded again

- **Found by** a model that tested the commit protocol with its own binary client.
- **Symptom.** A UUID committed over HTTP. The same text in a binary `Submit` without the UUID flag executed again.
- **Cause.** `GroupId.decode` trusts the sender's flag, and the hash, the shard and `equals` depend on it.
- **Rejected fixes.** Converting in `decode` changes the hash of records that are stored in the text form. Rejecting in
  `Catalog.validateId` makes their outcomes unreadable.
- **Fix.** The leader answers `INVALID` to a submission or status query in that form, after the lookup has found nothing.
  The error says that the ID may have traded as 16 bytes.
- **What remains.** A group that an earlier release stored in the text form is found only in that form and in the feed.
  The 16-byte form selects another shard, and shards do not communicate, so it can still trade once. That shard's state is the same whether or not
  the text form traded, so a fix needs a second shard's quorum for every UUID, on every cluster, or a tool that moves outcomes between shards. No released
  client sent the text form. A custom client that did can read the status in that form before it resends.
- **Failed attempt.** A shard also looked up the text form of each new UUID in its archive and its open groups, and answered `CONFLICT`. That passes the
  expected failure, which has one shard. With six shards, only 1,686 of 10,000 UUIDs had both forms on one shard, and every UUID paid a second lookup.
- **Test.** `UuidEncodingTest`, which has the expected failure too.
