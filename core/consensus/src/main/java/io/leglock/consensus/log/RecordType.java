package io.leglock.consensus.log;

/** The tags of write-ahead log records. A changed format takes a new tag at the end. */
enum RecordType {
  /** The current term and vote. */
  TERM,
  /** A commit index and an entry, which replaces a conflicting entry and all after it. */
  ENTRY,
  COMMIT,
  SNAPSHOT,
  /** What a removed replica last knew of its group. */
  TOMBSTONE,
  /** Discards the shard's earlier records, except its tombstone. */
  RESET,
  /** Whether the replica has lost its log and has not caught up since. */
  LOG_LOST,
  /** The nodes that may hold a stop record which no start has spent. */
  STOP_HOLDERS
}
