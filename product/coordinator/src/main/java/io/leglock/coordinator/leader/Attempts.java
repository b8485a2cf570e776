package io.leglock.coordinator.leader;

import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.SequenceMap;
import io.leglock.protocol.group.GroupId;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A leader's attempts, by ID from admission and by sequence number from BEGIN, until they close.
 */
final class Attempts {
  private final Map<GroupId, Attempt> attemptsById = new HashMap<>();
  private final SequenceMap<Attempt> attemptsBySequence = new SequenceMap<>();

  /** Apart from the others, so that no scan of the open groups pays for a long start queue. */
  private final Map<GroupId, Attempt> waitingAttemptsById = new HashMap<>();

  @SuppressWarnings("unused") // Keeps the JIT compiler from removing the prefetching loads.
  private int loadedSum;

  void add(Attempt attempt) {
    attemptsById.put(attempt.group.id(), attempt);
  }

  /** Until {@link #endWait}, only {@link #findById} returns {@code attempt}. */
  void startWait(Attempt attempt) {
    remove(attempt);
    waitingAttemptsById.put(attempt.group.id(), attempt);
  }

  void endWait(Attempt attempt) {
    waitingAttemptsById.remove(attempt.group.id());
    add(attempt);
  }

  int getWaitingCount() {
    return waitingAttemptsById.size();
  }

  /** Links the attempt with the ID of {@code open} to that replicated state, and returns it. */
  Attempt attachOpenGroup(OpenGroup open) {
    Attempt attempt = Objects.requireNonNull(attemptsById.get(open.getId()));
    attempt.setOpenGroup(open);
    attemptsBySequence.put(open.getSequence(), attempt);
    return attempt;
  }

  void remove(Attempt attempt) {
    attemptsById.remove(attempt.group.id());
    if (attempt.hasBegun()) {
      attemptsBySequence.remove(attempt.getSequence());
    }
  }

  @Nullable Attempt findById(GroupId id) {
    Attempt attempt = attemptsById.get(id);
    return attempt != null ? attempt : waitingAttemptsById.get(id);
  }

  @Nullable Attempt findBySequence(long sequence) {
    return attemptsBySequence.get(sequence);
  }

  Attempt getAttempt(OpenGroup open) {
    return Objects.requireNonNull(findBySequence(open.getSequence()));
  }

  Collection<Attempt> getAll() {
    return attemptsById.values();
  }

  /** Loads attempts into the cache, one level of references per loop, so that misses overlap. */
  void prefetchAttempts(LongArrayList sequences) {
    @Nullable Object[] slots = attemptsBySequence.peekSlots(sequences);
    int sum = 0;
    for (Object slot : slots) {
      sum += slot instanceof Attempt attempt && attempt.hasBegun() ? 1 : 0;
    }
    for (Object slot : slots) {
      sum += slot instanceof Attempt attempt ? attempt.links.length + attempt.fills.size() : 0;
    }
    for (Object slot : slots) {
      sum += slot instanceof Attempt attempt ? attempt.group.id().account() : 0;
    }
    loadedSum = sum;
  }

  int size() {
    return attemptsById.size();
  }
}
