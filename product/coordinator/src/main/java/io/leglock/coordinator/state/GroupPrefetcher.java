package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Encoded;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Loads the groups of a log entry into the cache before it is applied. Each loop follows one level
 * of references and does nothing else, so that its misses overlap; see journal/leader-cpu.md.
 */
final class GroupPrefetcher {
  private final LongArrayList sequences = new LongArrayList();

  @SuppressWarnings("unused") // Keeps the JIT compiler from removing the loads.
  private int loadedSum;

  /** Returns the sequence numbers of {@code commands}, in a list that the next call reuses. */
  LongArrayList prefetchGroups(List<Command> commands, SequenceMap<OpenGroup> openGroups) {
    sequences.clear();
    for (Command command : commands) {
      long sequence = command.sequence();
      if (sequence >= 0) {
        sequences.addLong(sequence);
      }
    }
    @Nullable Object[] slots = openGroups.peekSlots(sequences);
    int sum = 0;
    for (Object slot : slots) {
      sum += slot instanceof OpenGroup open && open.commitOutcome != null ? 1 : 0;
    }
    Encoded<?>[] archivedParts = new Encoded<?>[2 * slots.length];
    int partCount = 0;
    for (Object slot : slots) {
      if (slot instanceof OpenGroup open
          && open.phase == OpenGroup.Phase.COMMIT_DECIDED
          && open.commitOutcome != null) {
        archivedParts[partCount++] = open.group;
        archivedParts[partCount++] = open.commitOutcome;
      }
    }
    for (int index = 0; index < partCount; index++) {
      sum += archivedParts[index].prefetchBytes();
    }
    loadedSum = sum;
    return sequences;
  }
}
