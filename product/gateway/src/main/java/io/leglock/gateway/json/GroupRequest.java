package io.leglock.gateway.json;

import io.leglock.protocol.group.Group;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A group as a user writes it.
 *
 * @param timeout how long the group may wait before it starts
 * @param atMicros in a trace file, the send time from the start of the run
 */
public record GroupRequest(Group group, @Nullable Duration timeout, @Nullable Long atMicros) {
  public static final long MAX_TIMEOUT_MS = 60_000;
}
