package io.leglock.checker.fault;

import io.leglock.checker.model.Fault;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/** A period in which the same faults are in effect. */
record FaultInterval(
    long startMicros,
    long endMicros,
    Set<String> stoppedNames,
    Set<String> restartingNames,
    List<Partition> partitions) {
  /** Two sets of processes that cannot exchange messages. */
  record Partition(Set<String> targets, Set<String> peers) {
    boolean separates(String first, String second) {
      return targets.contains(first) && peers.contains(second);
    }
  }

  /** Divides all time into intervals, given when each fault starts and ends. */
  static List<FaultInterval> divideTime(
      List<Fault> allFaults, ToLongFunction<Fault> start, ToLongFunction<Fault> end) {
    List<Fault> faults = allFaults.stream().filter(fault -> fault.kind().breaksContact()).toList();
    TreeSet<Long> boundaries = new TreeSet<>(List.of(Fault.NEVER));
    for (Fault fault : faults) {
      boundaries.add(start.applyAsLong(fault));
      boundaries.add(end.applyAsLong(fault));
    }
    List<FaultInterval> intervals = new ArrayList<>();
    for (long endMicros : boundaries.subSet(0L, false, Fault.NEVER, true)) {
      long startMicros = intervals.isEmpty() ? 0 : intervals.get(intervals.size() - 1).endMicros;
      FaultInterval interval =
          new FaultInterval(
              startMicros, endMicros, new HashSet<>(), new HashSet<>(), new ArrayList<>());
      faults.stream()
          .filter(
              fault ->
                  start.applyAsLong(fault) <= startMicros && startMicros < end.applyAsLong(fault))
          .forEach(interval::addFault);
      intervals.add(interval);
    }
    return intervals;
  }

  boolean isRunning(String name) {
    return !stoppedNames.contains(name);
  }

  /** A request needs its answer, so a one-way partition disconnects like a two-way one. */
  boolean areConnected(String first, String second) {
    return isRunning(first)
        && isRunning(second)
        && (first.equals(second)
            || partitions.stream()
                .noneMatch(
                    partition ->
                        partition.separates(first, second) || partition.separates(second, first)));
  }

  long countConnected(String name, Collection<String> others) {
    return others.stream().filter(other -> areConnected(name, other)).count();
  }

  /** Returns the voters that reach a majority of a shard's {@code replicaCount} replicas. */
  List<String> listPossibleLeaders(List<String> voters, int replicaCount) {
    return voters.stream()
        .filter(voter -> countConnected(voter, voters) > replicaCount / 2)
        .toList();
  }

  private void addFault(Fault fault) {
    if (fault.kind() == Fault.Kind.PARTITION) {
      partitions.add(new Partition(Set.copyOf(fault.targets()), Set.copyOf(fault.peers())));
    } else {
      stoppedNames.addAll(fault.targets());
    }
    if (fault.kind().restartsProcess()) {
      restartingNames.addAll(fault.targets());
    }
  }
}
