package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic archive for tests and simulation. Flushed groups become durable only when the
 * caller completes a sync.
 */
public final class MemoryArchive implements OutcomeArchive {
  private final List<FinalGroup> groups = new ArrayList<>();
  private final Map<GroupId, FinalGroup> groupsById = new HashMap<>();
  private int flushedSize;
  private int durableSize;
  private boolean isBacklogged;
  private Consumer<FinalGroup> appendListener = group -> {};

  /** Throws if {@code id} is already stored, which no correct owner causes. */
  @Override
  public void append(GroupId id, Encodable encodable) {
    FinalGroup group = FinalGroup.decode(new Decoder(new Encoder().write(encodable).toByteArray()));
    appendListener.accept(group);
    FinalGroup previous = groupsById.putIfAbsent(group.group().id(), group);
    if (previous != null) {
      throw new IllegalStateException(group + " repeats the ID of " + previous);
    }
    groups.add(group);
  }

  @Override
  public @Nullable FinalGroup find(GroupId id) {
    return groupsById.get(id);
  }

  @Override
  public List<FinalGroup> read(long position, int maxCount) {
    long start = Math.min(position, groups.size());
    return List.copyOf(
        groups.subList((int) start, (int) Math.min(start + maxCount, groups.size())));
  }

  @Override
  public int scanGroups(long position, int maxCount, Consumer<Decoder> visitor) {
    List<FinalGroup> selectedGroups = read(position, maxCount);
    for (FinalGroup group : selectedGroups) {
      visitor.accept(new Decoder(new Encoder().write(group).toByteArray()));
    }
    return selectedGroups.size();
  }

  @Override
  public long getSize() {
    return groups.size();
  }

  @Override
  public void flush() {
    flushedSize = groups.size();
  }

  @Override
  public long getDurableSize() {
    return durableSize;
  }

  @Override
  public boolean isBacklogged() {
    return isBacklogged;
  }

  @Override
  public void close() {}

  public void setBacklogged(boolean isBacklogged) {
    this.isBacklogged = isBacklogged;
  }

  /** Passes {@code listener} each group just before it is appended. */
  public void setAppendListener(Consumer<FinalGroup> listener) {
    appendListener = listener;
  }

  /** Returns the action that makes what is flushed now durable, or null if nothing is pending. */
  public @Nullable Runnable startSync() {
    int size = flushedSize;
    return hasPendingSync() ? () -> durableSize = Math.max(durableSize, size) : null;
  }

  public boolean hasPendingSync() {
    return durableSize < flushedSize;
  }

  /** Makes every flushed group durable. */
  public void completeSync() {
    durableSize = flushedSize;
  }

  /** Returns an independent archive with the durable groups: a crash or an old disk. */
  public MemoryArchive copy() {
    return copyPrefix(durableSize);
  }

  /** Returns what a restart opens: the durable groups and a random prefix of the others. */
  public MemoryArchive crash(Random random) {
    return copyPrefix(durableSize + random.nextInt(groups.size() - durableSize + 1));
  }

  private MemoryArchive copyPrefix(int size) {
    MemoryArchive copy = new MemoryArchive();
    groups.subList(0, size).forEach(copy::append);
    copy.flush();
    copy.completeSync();
    return copy;
  }
}
