package io.leglock.consensus.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.DurableLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state that one shard's records add up to, read once at start. */
public final class StoredShard {
  private static final RecordType[] RECORD_TYPES = RecordType.values();

  private final List<Entry> entries = new ArrayList<>();
  private int term;
  private int votedNode = -1;
  private long commitIndex;
  private boolean isLogLost;
  private List<Integer> stopHolders = List.of();
  private @Nullable SnapshotImage snapshot;
  private @Nullable LogSummary tombstone;

  /** Reads every segment of {@code log} and returns the shards in ascending order. */
  public static Map<Integer, StoredShard> readShards(DurableLog log, Metrics metrics) {
    Map<Integer, StoredShard> shards = new TreeMap<>();
    for (long segment : log.listSegments()) {
      log.readSegment(
          segment,
          in -> shards.computeIfAbsent(in.readInt(), shard -> new StoredShard()).readRecord(in));
    }
    shards.forEach(
        (shard, stored) -> {
          if (stored.hasGap()) {
            // A segment is missing.
            stored.isLogLost = true;
            metrics.countEvent("raft_log_gap");
            stored.truncateFrom(stored.getBase().index() + 1);
            ShardLog shardLog = new ShardLog(log, shard);
            shardLog.writeReset();
            stored.rewrite(shardLog);
          }
        });
    return shards;
  }

  public boolean hasReplica() {
    return term > 0 || snapshot != null;
  }

  /** {@code hasJoined} says whether other data shows that this node had a replica. */
  public boolean isLogLost(boolean hasJoined) {
    return isLogLost || (hasJoined && !hasReplica() && tombstone == null);
  }

  public List<Integer> getStopHolders() {
    return stopHolders;
  }

  public int getTerm() {
    return term;
  }

  public int getVotedNode() {
    return votedNode;
  }

  public long getCommitIndex() {
    return Math.max(commitIndex, getBase().index());
  }

  public LogPosition getCommitPosition() {
    return commitIndex <= getBase().index()
        ? getBase()
        : entries.get((int) (commitIndex - getFirstIndex())).getPosition();
  }

  /** Returns the position that the first entry follows. */
  public LogPosition getBase() {
    return snapshot == null ? LogPosition.ORIGIN : snapshot.position();
  }

  public List<Entry> getEntries() {
    return entries;
  }

  public @Nullable SnapshotImage getSnapshot() {
    return snapshot;
  }

  public @Nullable LogSummary getTombstone() {
    return tombstone;
  }

  /** Returns what the replica will report to a probe once it is open. */
  public LogSummary summarizeLog(List<Integer> initialNodes) {
    Membership committed =
        snapshot == null ? Membership.createInitial(initialNodes) : snapshot.membership();
    Membership effective = committed;
    LogPosition last = getBase();
    for (Entry entry : entries) {
      last = entry.getPosition();
      effective = Objects.requireNonNullElse(entry.membership(), effective);
      committed = entry.index() <= commitIndex ? effective : committed;
    }
    return new LogSummary(term, last, committed, effective).includeTombstone(tombstone);
  }

  /** Returns the state of a shard whose replica was removed. */
  public static StoredShard createRemoved(LogSummary tombstone) {
    StoredShard stored = new StoredShard();
    stored.tombstone = tombstone;
    return stored;
  }

  /** Appends records that make all earlier records of this shard unnecessary. */
  public void rewrite(ShardLog log) {
    if (tombstone != null) {
      log.writeTombstone(tombstone);
    }
    if (isLogLost) {
      log.writeLogLost(true);
    }
    if (!stopHolders.isEmpty()) {
      log.writeStopHolders(stopHolders);
    }
    log.writeTerm(term, votedNode);
    if (snapshot != null) {
      log.writeSnapshot(snapshot);
    }
    entries.forEach(entry -> log.writeEntry(entry, commitIndex));
  }

  private void readRecord(Decoder in) {
    switch (in.readEnum(RECORD_TYPES)) {
      case TERM -> {
        term = in.readInt();
        votedNode = in.readOptionalIndex();
      }
      case ENTRY -> {
        long entryCommitIndex = in.readLong();
        addEntry(Entry.decode(in));
        commitIndex = Math.max(commitIndex, entryCommitIndex);
      }
      case COMMIT -> commitIndex = Math.max(commitIndex, in.readLong());
      case SNAPSHOT -> addSnapshot(SnapshotImage.decode(in));
      case TOMBSTONE -> tombstone = LogSummary.decode(in);
      case LOG_LOST -> isLogLost = in.readBoolean();
      case STOP_HOLDERS -> stopHolders = in.readIntList();
      case RESET -> {
        stopHolders = List.of();
        isLogLost = false;
        entries.clear();
        snapshot = null;
        term = 0;
        votedNode = -1;
        commitIndex = 0;
      }
    }
  }

  private void addEntry(Entry entry) {
    // A checkpoint repeats entries. A crash in the middle must not truncate the originals.
    if (entry.index() <= getBase().index() || containsEntry(entry.getPosition())) {
      return;
    }
    truncateFrom(entry.index());
    if (entry.index() != getFirstIndex() + entries.size()) {
      entries.clear();
    }
    entries.add(entry);
  }

  private void addSnapshot(SnapshotImage image) {
    long index = image.position().index();
    if (containsEntry(image.position())) {
      entries.subList(0, (int) (index + 1 - getFirstIndex())).clear();
    } else if (getFirstIndex() != index + 1
        || (!entries.isEmpty() && entries.get(0).term() < image.position().term())) {
      entries.clear();
      commitIndex = index;
    }
    snapshot = image;
  }

  private void truncateFrom(long index) {
    int keptCount = (int) Math.max(0, Math.min(index - getFirstIndex(), entries.size()));
    entries.subList(keptCount, entries.size()).clear();
    commitIndex = Math.min(commitIndex, index - 1);
  }

  private boolean containsEntry(LogPosition position) {
    long offset = position.index() - getFirstIndex();
    return offset >= 0
        && offset < entries.size()
        && entries.get((int) offset).term() == position.term();
  }

  private boolean hasGap() {
    long baseIndex = getBase().index();
    return getFirstIndex() != baseIndex + 1 || commitIndex > baseIndex + entries.size();
  }

  private long getFirstIndex() {
    return entries.isEmpty() ? getBase().index() + 1 : entries.get(0).index();
  }
}
