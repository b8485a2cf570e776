package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rebuilt groups that a later recovery has completed. The archive only appends, so these
 * replace its records at each read.
 */
public final class CompletedGroups implements Encodable {
  /** Each snapshot holds them. */
  public static final int MAX_GROUP_COUNT = 10_000;

  private final Map<GroupId, FinalGroup> groupById = new LinkedHashMap<>();

  /** Returns the completed form of {@code archived}, or else {@code archived}. */
  public FinalGroup resolveGroup(FinalGroup archived) {
    return groupById.isEmpty() ? archived : groupById.getOrDefault(archived.group().id(), archived);
  }

  public int getGroupCount() {
    return groupById.size();
  }

  void putGroup(FinalGroup group) {
    groupById.put(group.group().id(), group);
  }

  void dropTradeDate(int epochDay) {
    groupById.keySet().removeIf(id -> id.epochDay() == epochDay);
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
