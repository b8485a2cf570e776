package io.leglock.checker.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** For each interval, the replicas through which a venue certainly reaches a working shard. */
final class ShardContact {
  private final List<FaultInterval> intervals;
  private final List<String> replicas;
  private final List<List<String>> relaysByInterval = new ArrayList<>();

  ShardContact(List<FaultInterval> intervals, List<String> replicas) {
    this.intervals = intervals;
    this.replicas = replicas;
    // A restarted replica votes only after it has heard from enough others to meet every majority.
    int requiredCount = Math.min(replicas.size(), replicas.size() - replicas.size() / 2 + 1);
    Map<String, Long> recoveredMicros = new HashMap<>();
    for (FaultInterval interval : intervals) {
      List<String> voters = new ArrayList<>();
      for (String replica : replicas) {
        boolean isRecovering = interval.startMicros() < recoveredMicros.getOrDefault(replica, 0L);
        if (interval.restartingNames().contains(replica)
            || (isRecovering && interval.countConnected(replica, replicas) < requiredCount)) {
          recoveredMicros.put(replica, interval.endMicros() + LockDeadlines.RECOVERY_MICROS);
        } else {
          voters.add(replica);
        }
      }
      // Any possible leader may be the real one, so a relay must be connected to all of them.
      List<String> leaders = interval.listPossibleLeaders(voters, replicas.size());
      voters.removeIf(
          voter -> leaders.isEmpty() || interval.countConnected(voter, leaders) < leaders.size());
      relaysByInterval.add(voters);
    }
  }

  /**
   * Returns whether {@code venue} reaches a replica that certainly has an outcome: one that was in
   * a working shard for {@link LockDeadlines#RECOVERY_MICROS} from {@code outcomeMicros}, and has
   * not restarted since {@code reservedMicros}.
   */
  boolean reachesOutcome(String venue, int intervalIndex, long reservedMicros, long outcomeMicros) {
    long appliedMicros = outcomeMicros + LockDeadlines.RECOVERY_MICROS;
    FaultInterval current = intervals.get(intervalIndex);
    if (current.startMicros() < appliedMicros) {
      return false;
    }
    List<String> informedReplicas = new ArrayList<>(replicas);
    for (int index = intervalIndex;
        index >= 0 && intervals.get(index).endMicros() > Math.min(reservedMicros, outcomeMicros);
        index--) {
      FaultInterval interval = intervals.get(index);
      informedReplicas.removeAll(interval.restartingNames());
      if (interval.startMicros() < appliedMicros && interval.endMicros() > outcomeMicros) {
        informedReplicas.retainAll(relaysByInterval.get(index));
      }
    }
    return current.countConnected(venue, informedReplicas) > 0;
  }

  boolean isReachable(String venue, int intervalIndex) {
    return intervals.get(intervalIndex).countConnected(venue, relaysByInterval.get(intervalIndex))
        > 0;
  }
}
