package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.table.RowRing;
import org.jspecify.annotations.Nullable;

/** Receives each transition of a group once it is committed and applied, so it may be revealed. */
public interface GroupListener {
  /** The listener of a follower. */
  GroupListener NONE = new GroupListener() {};

  /** Hints that the group of {@code sequence} changes next; see {@link RowRing#prefetchRow}. */
  default int prefetchGroup(long sequence) {
    return 0;
  }

  default void onBegun(OpenGroup open) {}

  default void onCommitDecided(OpenGroup open) {}

  /**
   * {@code outcome} is as archived, and valid during the call. A commit has no {@code abortReason}.
   */
  default void onOutcome(
      OpenGroup open, @Nullable AbortReason abortReason, Encoded<Outcome> outcome) {}

  default void onClosed(OpenGroup open) {}
}
