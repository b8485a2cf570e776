package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rebuilt groups that a later recovery has completed. The archive only appends, so these
 * replace its records at each read.
 */
public final class CompletedGroups implements Encodable {
  /** Each snapshot holds them. */
  private static final int MAX_GROUP_COUNT = 10_000;

  /** With the open groups, a snapshot still fits a frame. */
  private static final int MAX_BYTES = 24 << 20;

  private final Map<GroupId, FinalGroup> groupById = new LinkedHashMap<>();
  private final Map<GroupId, Long> byteCountById = new HashMap<>();

  public boolean isEmpty() {
    return groupById.isEmpty();
  }

  /** Returns a copy, on which another thread can call {@link #resolveGroup}. */
  public CompletedGroups createCopy() {
    CompletedGroups copy = new CompletedGroups();
    copy.groupById.putAll(groupById);
    copy.byteCountById.putAll(byteCountById);
    return copy;
  }

  /** Returns the completed form of {@code archived}, or else {@code archived}. */
  public FinalGroup resolveGroup(FinalGroup archived) {
    return groupById.isEmpty() ? archived : groupById.getOrDefault(archived.group().id(), archived);
  }

  /** Returns the limit that adding {@code groups} would exceed, or null. */
  public @Nullable String findExceededLimit(List<FinalGroup> groups) {
    if (groups.isEmpty()) {
      return null;
    }
    Map<GroupId, FinalGroup> merged = new HashMap<>(groupById);
    groups.forEach(group -> merged.put(group.group().id(), group));
    if (merged.size() > MAX_GROUP_COUNT) {
      return Integer.toString(MAX_GROUP_COUNT);
    }
    long byteCount =
        groups.stream().mapToLong(CompletedGroups::countBytes).sum()
            + byteCountById.values().stream().mapToLong(Long::longValue).sum();
    return byteCount > MAX_BYTES ? MAX_BYTES + " bytes of" : null;
  }

  private static long countBytes(FinalGroup group) {
    return new Encoder().write(group).getLength();
  }

  void putGroup(FinalGroup group) {
    groupById.put(group.group().id(), group);
    byteCountById.put(group.group().id(), countBytes(group));
  }

  void dropTradeDate(int epochDay) {
    groupById.keySet().removeIf(id -> id.epochDay() == epochDay);
    byteCountById.keySet().retainAll(groupById.keySet());
  }

  @Override
  public void encode(Encoder out) {
    out.writeList(List.copyOf(groupById.values()));
  }

  static CompletedGroups decode(Decoder in) {
    CompletedGroups groups = new CompletedGroups();
    in.readList(FinalGroup::decode).forEach(groups::putGroup);
    return groups;
  }
}
