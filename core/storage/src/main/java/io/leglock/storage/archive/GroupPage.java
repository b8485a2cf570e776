package io.leglock.storage.archive;

import java.util.List;

/**
 * Archived groups in the order of their positions. A page ends with the group that fills it, so it
 * can hold a group of any size.
 *
 * @param nextPosition where the next page starts, or the read's end position after the last page
 */
public record GroupPage(List<ArchivedGroup> groups, long nextPosition) {
  /** A lane reads and sends this much within a few milliseconds. */
  public static final int TARGET_BYTES = 256 << 10;

  /** Returns the first page of {@code groups}, which omit no group below {@code endPosition}. */
  static GroupPage ofPrefix(List<ArchivedGroup> groups, long endPosition, int maxCount) {
    int count = 0;
    long byteCount = 0;
    while (count < groups.size() && groups.get(count).position() < endPosition) {
      ArchivedGroup group = groups.get(count++);
      byteCount += group.byteCount();
      if (isFull(count, maxCount, byteCount)) {
        return new GroupPage(groups.subList(0, count), group.position() + 1);
      }
    }
    return new GroupPage(groups.subList(0, count), endPosition);
  }

  static boolean isFull(int count, int maxCount, long byteCount) {
    return count >= maxCount || byteCount >= TARGET_BYTES;
  }
}
