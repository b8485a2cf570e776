package io.leglock.gateway.json;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.OrderDetails;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A group as a user writes it.
 *
 * @param timeout how long the group may wait before it starts
 * @param atMicros in a trace file, the send time from the start of the run
 * @param tag "" for none
 */
public record GroupRequest(
    Group group, @Nullable Duration timeout, @Nullable Long atMicros, String tag) {
  public static final long MAX_TIMEOUT_MS = 60_000;

  public GroupRequest {
    OrderDetails.validateTag(tag);
  }

  public GroupRequest(Group group, @Nullable Duration timeout, @Nullable Long atMicros) {
    this(group, timeout, atMicros, "");
  }

  public OrderDetails toOrderDetails() {
    return OrderDetails.ofTag(tag);
  }
}
