package io.leglock.simulation.invariant;

import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.simulation.runtime.Violation;
import io.leglock.simulation.runtime.Violation.Invariant;
import io.leglock.storage.archive.ArchivedGroup;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The observations of a run, and the invariants that tie its sources together: ledgers, archives,
 * messages and client results. No check calls the logic of the product.
 */
public final class History {
  record GroupKey(int shard, long sequence) {}

  private final Consumer<Violation> violationHandler;
  private final Map<GroupId, GroupHistory> groupsById = new LinkedHashMap<>();
  private final Map<GroupKey, GroupHistory> groupsByKey = new HashMap<>();
  private final Map<Integer, ArchiveHistory> archivesByShard = new HashMap<>();
  private final Map<GroupKey, Set<Integer>> abortAnnouncersByKey = new HashMap<>();

  public History(Consumer<Violation> violationHandler) {
    this.violationHandler = violationHandler;
  }

  /** Checks that all replicas archive the same outcome at {@code recordIndex} of its partition. */
  public void onArchived(int shard, long recordIndex, byte[] payload) {
    ArchivedGroup entry = ArchivedGroup.decode(new Decoder(payload), recordIndex);
    FinalGroup archived = entry.finalGroup();
    int epochDay = archived.group().id().epochDay();
    ArchiveHistory archive = getArchive(shard);
    GroupHistory group = getGroup(archived.group().id());
    if (recordIndex == archive.getPartitionSize(epochDay)) {
      checkGroup(
          group.outcome == null, Invariant.SINGLE_INSTANCE, group, "archived at two positions");
      checkGroup(
          entry.position() == archive.getSize(),
          Invariant.DURABILITY,
          group,
          "the feed positions have a gap or a duplicate");
      archive.addPayload(archived.group().id(), payload);
    }
    checkGroup(
        Arrays.equals(archive.getPayload(epochDay, recordIndex), payload),
        Invariant.DURABILITY,
        group,
        "two replicas differ at an archive position");
    checkGroup(
        group.group.equals(archived.group()),
        Invariant.SINGLE_INSTANCE,
        group,
        "archived with other legs");
    bindKey(group, shard, archived.sequence());
    recordOutcome(group, archived.outcome());
  }

  public ArchiveHistory getArchive(int shard) {
    return archivesByShard.computeIfAbsent(shard, unused -> new ArchiveHistory());
  }

  public long countBrokenGroups() {
    return groupsById.values().stream().filter(GroupHistory::isBroken).count();
  }

  public long countExecutedGroups() {
    return groupsById.values().stream().filter(group -> !group.executingVenues.isEmpty()).count();
  }

  /** Describes a begun group that has no outcome, or that is committed but not fully executed. */
  public Optional<String> findUnfinishedGroup() {
    return findGroup(
        group ->
            group.key != null
                && (group.outcome == null
                    || (group.outcome.isCommitted()
                        && !group.venues.stream().allMatch(venue -> hasExecuted(group, venue)))));
  }

  /** No shard restores the execution of a dropped trade date to a replaced disk. */
  private boolean hasExecuted(GroupHistory group, int venue) {
    return mayBeDropped(group)
        ? group.executingVenues.contains(venue)
        : group.ledgerStates.get(venue) == LockEvent.EXECUTED;
  }

  boolean mayBeDropped(GroupHistory group) {
    return group.key != null
        && getArchive(group.key.shard()).mayBeDropped(group.group.id().epochDay());
  }

  Optional<String> findGroup(Predicate<GroupHistory> condition) {
    return groupsById.values().stream().filter(condition).findFirst().map(GroupHistory::toString);
  }

  GroupHistory addGroup(Group group) {
    return groupsById.computeIfAbsent(group.id(), unused -> new GroupHistory(group));
  }

  GroupHistory getGroup(GroupId id) {
    return Objects.requireNonNull(groupsById.get(id), () -> "no client submitted " + id);
  }

  GroupHistory getGroup(GroupMessage message) {
    return Objects.requireNonNull(
        groupsByKey.get(new GroupKey(message.shard(), message.sequence())),
        () -> "no RESERVE precedes " + message);
  }

  /** Returns the venues that answered ABORT, which a RELEASE can cause before any RESERVE. */
  Set<Integer> getAbortAnnouncers(int shard, long sequence) {
    return abortAnnouncersByKey.computeIfAbsent(
        new GroupKey(shard, sequence), unused -> new HashSet<>());
  }

  Collection<GroupHistory> getGroups() {
    return groupsById.values();
  }

  /** Records that {@code group} has begun. An ID and a key belong to each other forever. */
  void bindKey(GroupHistory group, int shard, long sequence) {
    GroupKey key = new GroupKey(shard, sequence);
    GroupHistory owner = groupsByKey.computeIfAbsent(key, unused -> group);
    checkGroup(
        owner == group && (group.key == null || group.key.equals(key)),
        Invariant.SINGLE_INSTANCE,
        group,
        "begun twice, or under another group's key");
    group.key = key;
    checkRefusal(group);
  }

  void checkRefusal(GroupHistory group) {
    checkGroup(
        group.key == null || group.unrefusedSubmitCount > 0,
        Invariant.REFUSAL,
        group,
        "begun although every submission was refused");
  }

  void recordOutcome(GroupHistory group, Outcome outcome) {
    checkGroup(
        group.outcome == null || group.outcome.equals(outcome),
        Invariant.DURABILITY,
        group,
        "the outcome changed");
    group.outcome = outcome;
    checkAtomicity(group);
    if (outcome.isCommitted()) {
      List<Fill> reserved = group.reservedFills.values().stream().flatMap(List::stream).toList();
      checkGroup(
          group.reservedFills.keySet().equals(group.venues)
              && reserved.size() == outcome.fills().size()
              && outcome.fills().containsAll(reserved),
          Invariant.FILLS,
          group,
          "committed with other fills than the venues locked");
    }
  }

  void checkAtomicity(GroupHistory group) {
    checkGroup(!group.isBroken(), Invariant.ATOMICITY, group, "both executed and released");
    if (group.outcome != null) {
      Set<Integer> contradictingVenues =
          group.outcome.isCommitted() ? group.abortingVenues : group.executingVenues;
      checkGroup(
          contradictingVenues.isEmpty(),
          Invariant.ATOMICITY,
          group,
          "a ledger contradicts the outcome");
    }
  }

  void checkGroup(boolean condition, Invariant invariant, GroupHistory group, String problem) {
    if (!condition) {
      reportViolation(invariant, problem + ": " + group);
    }
  }

  void reportViolation(Invariant invariant, String detail) {
    violationHandler.accept(new Violation(invariant, detail));
  }
}
