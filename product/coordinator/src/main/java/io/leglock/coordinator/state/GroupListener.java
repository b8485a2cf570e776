package io.leglock.coordinator.state;

import io.leglock.protocol.group.AbortReason;
import org.jspecify.annotations.Nullable;

/** Receives each transition of a group once it is committed and applied, so it may be revealed. */
public interface GroupListener {
  /** The listener of a follower. */
  GroupListener NONE = new GroupListener() {};

  /** Hints that the first {@code count} groups of {@code sequences} change next. */
  default void prefetchGroups(long[] sequences, int count) {}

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
