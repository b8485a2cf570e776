package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.Outcome;
import org.agrona.collections.LongArrayList;

/** Receives each transition of a group once it is committed and applied, so it may be revealed. */
public interface GroupListener {
  /** The listener of a follower. */
  GroupListener NONE = new GroupListener() {};

  /** Hints that the groups of {@code sequences} change next. */
  default void prefetchGroups(LongArrayList sequences) {}

  default void onBegun(OpenGroup open) {}

  default void onCommitDecided(OpenGroup open) {}

  default void onOutcome(OpenGroup open, Encoded<Outcome> outcome, long decidedAtMs) {}

  default void onClosed(OpenGroup open) {}
}
