package io.leglock.coordinator.leader;

import io.leglock.coordinator.throttle.Priority;
import org.jspecify.annotations.Nullable;

/** Something that a group needs in order to start: its shard, or one of its venues. */
interface Resource {
  /** Returns why a group of {@code priority} cannot start now, or null if it can. */
  @Nullable Refusal findRetryableRefusal(Priority priority);

  /** Returns why a group should not even wait for this resource, or null. */
  default @Nullable Refusal findImmediateRefusal() {
    return null;
  }
}
