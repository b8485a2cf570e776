package io.leglock.protocol.cluster;

import io.leglock.protocol.message.client.HaltChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its shard, for operators.
 *
 * @param leaderNode the leader's node index, or -1 if this replica knows none
 * @param votingNodes the committed voting membership
 * @param waitReason why this replica cannot serve and what the operator should do, or null
 * @param unverifiedVenues the venues whose logon an answer of NOT_FOUND waits for
 * @param stop why the shard serves nothing, or null
 * @param haltedAccounts the accounts whose kill switch is on, with -1 for that of all accounts
 * @param awaitedVenues the unverified venues without a waiver, for which new groups wait
 * @param overdueGroups describes the groups that have been open for too long, or is null
 * @param latestMembers the voters and learners of the last logged membership, committed or not
 * @param haltChanges for each of {@code haltedAccounts}, the change that turned it on, if recorded
 */
public record ShardStatus(
    int shard,
    int node,
    int leaderNode,
    int term,
    long appliedIndex,
    List<Integer> votingNodes,
    @Nullable String waitReason,
    List<Integer> unverifiedVenues,
    @Nullable ShardStop stop,
    List<Integer> haltedAccounts,
    List<Integer> awaitedVenues,
    @Nullable String overdueGroups,
    List<Integer> latestMembers,
    List<HaltChange> haltChanges,
    List<VenueClosure> venueClosures) {
  public ShardStatus {
    haltedAccounts = Objects.requireNonNullElse(haltedAccounts, List.of());
    awaitedVenues = Objects.requireNonNullElse(awaitedVenues, List.of());
    latestMembers = Objects.requireNonNullElse(latestMembers, votingNodes);
    haltChanges = Objects.requireNonNullElse(haltChanges, List.of());
    venueClosures = Objects.requireNonNullElse(venueClosures, List.of());
  }

  /** Creates a status with no awaited venue, no overdue group and no membership change. */
  public ShardStatus(
      int shard,
      int node,
      int leaderNode,
      int term,
      long appliedIndex,
      List<Integer> votingNodes,
      @Nullable String waitReason,
      List<Integer> unverifiedVenues,
      @Nullable ShardStop stop,
      List<Integer> haltedAccounts) {
    this(
        shard,
        node,
        leaderNode,
        term,
        appliedIndex,
        votingNodes,
        waitReason,
        unverifiedVenues,
        stop,
        haltedAccounts,
        List.of(),
        null,
        votingNodes,
        List.of(),
        List.of());
  }

  /** Returns the status of a replica that has not joined its Raft group yet. */
  public static ShardStatus ofOpening(int shard, int node) {
    return new ShardStatus(
        shard, node, -1, 0, 0, List.of(), "the replica is opening", List.of(), null, List.of());
  }

  public ShardStatus withWaitReason(String newWaitReason) {
    return copyWith(newWaitReason, unverifiedVenues, awaitedVenues, stop);
  }

  public ShardStatus withUnverifiedVenues(List<Integer> venues, List<Integer> newAwaitedVenues) {
    return copyWith(waitReason, venues, newAwaitedVenues, stop);
  }

  public ShardStatus withHaltedAccounts(List<Integer> accounts) {
    return copyWithState(accounts, haltChanges, overdueGroups);
  }

  /** Keeps those of the accounts' last changes that turned on a switch which is still on. */
  public ShardStatus withHaltChanges(IntFunction<@Nullable HaltChange> findLastChange) {
    List<HaltChange> changes = new ArrayList<>();
    for (int account : haltedAccounts) {
      HaltChange change = findLastChange.apply(account);
      if (change != null && change.halted()) {
        changes.add(change);
      }
    }
    return copyWithState(haltedAccounts, changes, overdueGroups);
  }

  public ShardStatus withLatestMembers(List<Integer> members) {
    return new ShardStatus(
        shard,
        node,
        leaderNode,
        term,
        appliedIndex,
        votingNodes,
        waitReason,
        unverifiedVenues,
        stop,
        haltedAccounts,
        awaitedVenues,
        overdueGroups,
        members,
        haltChanges,
        venueClosures);
  }

  public ShardStatus withVenueClosures(List<VenueClosure> closures) {
    return new ShardStatus(
        shard,
        node,
        leaderNode,
        term,
        appliedIndex,
        votingNodes,
        waitReason,
        unverifiedVenues,
        stop,
        haltedAccounts,
        awaitedVenues,
        overdueGroups,
        latestMembers,
        haltChanges,
        closures);
  }

  public ShardStatus withOverdueGroups(@Nullable String description) {
    return copyWithState(haltedAccounts, haltChanges, description);
  }

  private ShardStatus copyWithState(
      List<Integer> accounts, List<HaltChange> changes, @Nullable String newOverdueGroups) {
    return new ShardStatus(
        shard,
        node,
        leaderNode,
        term,
        appliedIndex,
        votingNodes,
        waitReason,
        unverifiedVenues,
        stop,
        accounts,
        awaitedVenues,
        newOverdueGroups,
        latestMembers,
        changes,
        venueClosures);
  }

  /** Returns this status for a stopped shard. {@code newStop} also becomes the wait reason. */
  public ShardStatus withStop(ShardStop newStop) {
    return copyWith(newStop.describeShard(shard), unverifiedVenues, awaitedVenues, newStop);
  }

  private ShardStatus copyWith(
      @Nullable String newWaitReason,
      List<Integer> venues,
      List<Integer> newAwaitedVenues,
      @Nullable ShardStop newStop) {
    return new ShardStatus(
        shard,
        node,
        leaderNode,
        term,
        appliedIndex,
        votingNodes,
        newWaitReason,
        venues,
        newStop,
        haltedAccounts,
        newAwaitedVenues,
        overdueGroups,
        latestMembers,
        haltChanges,
        venueClosures);
  }
}
