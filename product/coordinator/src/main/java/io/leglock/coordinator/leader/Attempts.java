package io.leglock.coordinator.leader;

import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.SequenceMap;
import io.leglock.protocol.group.GroupId;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A leader's attempts, by ID from admission and by sequence number from BEGIN, until they close.
 */
final class Attempts {
  private final Map<GroupId, Attempt> attemptsById = new HashMap<>();
  private final SequenceMap<Attempt> attemptsBySequence = new SequenceMap<>();

  void add(Attempt attempt) {
    attemptsById.put(attempt.group.id(), attempt);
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
    return attemptsById.get(id);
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

  int size() {
    return attemptsById.size();
  }
}
