package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every final group of one shard, in the order that the outcomes were logged, with an index by ID.
 * Positions start at 0 and are the same on every replica. One actor owns the archive.
 *
 * <p>An appended group is readable at once and durable later. A crash leaves a fully indexed prefix
 * of at least {@link #getDurableSize} groups.
 *
 * <p>A group also has the same file offset on every replica, so a damaged record is repaired with
 * another replica's. A read that meets damage throws {@link
 * io.leglock.storage.log.CorruptLogException}, and the archive stays usable.
 */
public interface OutcomeArchive extends AutoCloseable {
  long NO_DAMAGE = -1;

  /** Appends {@code group} at position {@link #getSize}, without blocking. */
  default void append(FinalGroup group) {
    append(group.group().id(), group);
  }

  /** Appends the group {@code id}, given anything that encodes as its {@link FinalGroup}. */
  void append(GroupId id, Encodable group);

  @Nullable FinalGroup find(GroupId id);

  /** Returns up to {@code maxCount} groups from {@code position}; none only at or past the end. */
  default List<FinalGroup> read(long position, int maxCount) {
    List<FinalGroup> groups = new ArrayList<>();
    scanGroups(position, maxCount, in -> groups.add(FinalGroup.decode(in)));
    return groups;
  }

  /**
   * Passes {@code visitor} the binary form of each group that {@link #read} would return, and
   * returns their count. A decoder is valid only during the call.
   */
  int scanGroups(long position, int maxCount, Consumer<Decoder> visitor);

  long getSize();

  /** Returns the file offset of the next group to append. */
  long getEndOffset();

  /**
   * Returns up to {@code maxCount} groups from the file offset {@code offset}, ending before the
   * first damaged one.
   */
  List<Encoded<FinalGroup>> readRecords(long offset, int maxCount);

  /**
   * Returns the lowest file offset of a record that is known to be damaged, or {@link #NO_DAMAGE}.
   */
  long getDamagedOffset();

  /** Starts overwriting the records from {@code offset} with another replica's {@code groups}. */
  void repairRecords(long offset, List<Encoded<FinalGroup>> groups);

  /** Returns false while a record or an index run is known to be damaged. */
  boolean isIntact();

  /**
   * Continues an opening that damage has interrupted, and returns whether it is complete. Until
   * then, the owner may only read and repair records by offset.
   */
  boolean tryFinishOpening();

  /** Returns whether the archive has a group, or {@link #markJoined} was ever called. */
  boolean hasJoined();

  /** Starts recording durably that this node has applied an entry of the shard's log. */
  void markJoined();

  /** Starts making every appended group durable, without blocking. */
  void flush();

  long getDurableSize();

  /** Returns true while so much is waiting for the disk that the owner must take no new work. */
  boolean isBacklogged();

  @Override
  void close();
}
