package io.leglock.coordinator.state;

import io.leglock.protocol.group.AbortReason;
import org.jspecify.annotations.Nullable;

/** Receives each transition of a group once it is committed and applied, so it may be revealed. */
public interface GroupListener {
  /** The listener of a follower. */
  GroupListener NONE = new GroupListener() {};

  /**
   * Hints that the group of {@code sequence} changes next, and returns any bytes that it loaded.
   */
  default int prefetchGroup(long sequence) {
    return 0;
  }

  default void onBegun(OpenGroup open) {}

  default void onCommitDecided(OpenGroup open) {}

  /**
   * The slice of {@code buffer} is the outcome as archived, and is valid during the call. A commit
   * has no {@code abortReason}.
   */
  default void onOutcome(
      OpenGroup open, @Nullable AbortReason abortReason, byte[] buffer, int offset, int length) {}

  default void onClosed(OpenGroup open) {}
}
