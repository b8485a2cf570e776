package io.leglock.consensus.log;

import java.util.ArrayList;
import java.util.List;

/** The entries in memory: all that are not applied, and those that a follower may still need. */
public final class EntryBuffer {
  private final List<Entry> entries = new ArrayList<>();
  private LogPosition base;
  private long sizeBytes;

  public EntryBuffer(LogPosition base) {
    this.base = base;
  }

  /** Returns the index that the first entry follows. */
  public long getBaseIndex() {
    return base.index();
  }

  public long getLastIndex() {
    return base.index() + entries.size();
  }

  public LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  public LogPosition getPosition(long index) {
    return index == base.index() ? base : getEntry(index).getPosition();
  }

  public Entry getEntry(long index) {
    return entries.get((int) (index - base.index() - 1));
  }

  /** Appends {@code entry}, replacing the entries at and after its index. */
  public void append(Entry entry) {
    while (getLastIndex() >= entry.index()) {
      sizeBytes -= entries.remove(entries.size() - 1).getSizeBytes();
    }
    entries.add(entry);
    sizeBytes += entry.getSizeBytes();
  }

  /** Returns the entries after {@code index}, up to the first that reaches {@code maxBytes}. */
  public List<Entry> listEntriesAfter(long index, long maxBytes) {
    List<Entry> result = new ArrayList<>();
    long resultBytes = 0;

    for (long next = index + 1; next <= getLastIndex() && resultBytes < maxBytes; next++) {
      Entry entry = getEntry(next);
      result.add(entry);
      resultBytes += entry.getSizeBytes();
    }
    return result;
  }

  public List<Entry> listEntriesAfter(long index) {
    return listEntriesAfter(index, Long.MAX_VALUE);
  }

  /**
   * Discards the entries up to {@code unneededIndex}, and then more of those up to {@code
   * appliedIndex} while the buffer exceeds {@code maxBytes}.
   */
  public void trim(long unneededIndex, long appliedIndex, long maxBytes) {
    long index = base.index();
    while (index < appliedIndex && (index < unneededIndex || sizeBytes > maxBytes)) {
      index++;
      sizeBytes -= getEntry(index).getSizeBytes();
    }
    LogPosition newBase = getPosition(index);
    entries.subList(0, (int) (index - base.index())).clear();
    base = newBase;
  }

  public void reset(LogPosition newBase) {
    entries.clear();
    sizeBytes = 0;
    base = newBase;
  }
}
