package io.leglock.client;

import io.leglock.protocol.access.Role;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/** The {@link HaltReply} of every shard. They differ after a change that reached only some. */
record ShardHalts(List<ClientReply> replies) {
  /** Returns each account's halt with the highest ID, in account order. */
  List<Halt> listLatest() {
    Map<Integer, Halt> latestByAccount = new TreeMap<>();
    for (ClientReply reply : replies) {
      for (Halt halt : ((HaltReply) reply).halts()) {
        latestByAccount.merge(
            halt.account(), halt, BinaryOperator.maxBy(Comparator.comparingLong(Halt::haltId)));
      }
    }
    return List.copyOf(latestByAccount.values());
  }

  Optional<Halt> findLatest(int account) {
    return listLatest().stream().filter(halt -> halt.account() == account).findFirst();
  }

  /** Returns, by account, the latest change that turned on a switch which its shard still has. */
  Map<Integer, HaltChange> findHaltingChanges() {
    Map<Integer, HaltChange> changeByAccount = new TreeMap<>();
    for (ClientReply reply : replies) {
      Map<Integer, HaltChange> lastByAccount = new HashMap<>();
      ((HaltReply) reply).history().forEach(change -> lastByAccount.put(change.account(), change));
      for (Halt halt : ((HaltReply) reply).halts()) {
        HaltChange last = lastByAccount.get(halt.account());
        if (last != null && last.halted()) {
          changeByAccount.merge(halt.account(), last, HaltChange::getLater);
        }
      }
    }
    return changeByAccount;
  }

  /** Returns, by account, the lowest role that may lift the halt at every shard. */
  Map<Integer, Role> findOwners() {
    Map<Integer, Role> ownerByAccount = new TreeMap<>();
    for (ClientReply reply : replies) {
      Map<Integer, Role> shardOwners = new HashMap<>();
      ((HaltReply) reply).owners().forEach(owner -> shardOwners.put(owner.account(), owner.role()));
      for (Halt halt : ((HaltReply) reply).halts()) {
        ownerByAccount.merge(
            halt.account(),
            shardOwners.getOrDefault(halt.account(), Role.ADMIN),
            (first, second) -> first.mayLiftHalt(second) ? first : second);
      }
    }
    return ownerByAccount;
  }

  long getMaxAssignedHaltId() {
    return replies.stream()
        .mapToLong(reply -> ((HaltReply) reply).assignedHaltId())
        .max()
        .orElseThrow();
  }

  boolean isAssignedByEveryShard(long haltId) {
    return replies.stream().allMatch(reply -> ((HaltReply) reply).assignedHaltId() == haltId);
  }

  boolean isConfirmedByEveryShard() {
    return replies.stream().allMatch(reply -> ((HaltReply) reply).isConfirmed());
  }

  boolean isHaltedOnEveryShard(int account) {
    return replies.stream()
        .allMatch(
            reply ->
                ((HaltReply) reply).halts().stream().anyMatch(halt -> halt.account() == account));
  }

  /** Lists each change once, however many shards and retries logged it. */
  List<HaltChange> mergeHistories() {
    List<HaltChange> merged = new ArrayList<>();
    // The longest goes first, so that a change it has twice is not matched with the wrong one.
    List<List<HaltChange>> histories =
        replies.stream()
            .map(reply -> removeRetries(((HaltReply) reply).history()))
            .sorted(Comparator.comparingInt(history -> -history.size()))
            .toList();
    for (List<HaltChange> history : histories) {
      Deque<HaltChange> unmatched = new ArrayDeque<>(merged);
      for (HaltChange change : history) {
        unmatched.stream()
            .filter(known -> isSameChange(known, change))
            .findFirst()
            .ifPresentOrElse(unmatched::remove, () -> merged.add(change));
      }
    }
    merged.sort(Comparator.comparingLong(HaltChange::unixTimeMs));
    return merged;
  }

  private static List<HaltChange> removeRetries(List<HaltChange> history) {
    List<HaltChange> changes = new ArrayList<>();
    Map<Integer, HaltChange> previousByAccount = new HashMap<>();
    for (HaltChange change : history) {
      HaltChange previous = previousByAccount.put(change.account(), change);
      if (previous == null || !isSameChange(previous, change)) {
        changes.add(change);
      }
    }
    return changes;
  }

  /** The times differ by the leaders' clocks and by the retries of one call. */
  private static boolean isSameChange(HaltChange first, HaltChange second) {
    return first.account() == second.account()
        && first.halted() == second.halted()
        && first.author().equals(second.author())
        && Math.abs(first.unixTimeMs() - second.unixTimeMs()) <= TimeUnit.MINUTES.toMillis(1);
  }
}
