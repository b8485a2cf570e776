package io.leglock.checker.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** For each epoch, the replicas through which a venue certainly reaches a working shard. */
final class ShardContact {
  private final List<Epoch> epochs;
  private final List<List<String>> relaysByEpoch = new ArrayList<>();

  ShardContact(List<Epoch> epochs, List<String> replicas) {
    this.epochs = epochs;
    // A restarted replica votes only after it has heard from enough others to meet every majority.
    int requiredCount = Math.min(replicas.size(), replicas.size() - replicas.size() / 2 + 1);
    Map<String, Long> recoveredMicros = new HashMap<>();
    for (Epoch epoch : epochs) {
      List<String> voters = new ArrayList<>();
      for (String replica : replicas) {
        boolean isRecovering = epoch.startMicros() < recoveredMicros.getOrDefault(replica, 0L);
        if (epoch.restartingNames().contains(replica)
            || (isRecovering && epoch.countConnected(replica, replicas) < requiredCount)) {
          recoveredMicros.put(replica, epoch.endMicros() + LockDeadlines.RECOVERY_MICROS);
        } else {
          voters.add(replica);
        }
      }
      // Any possible leader may be the real one, so a relay must be connected to all of them.
      List<String> leaders = epoch.listPossibleLeaders(voters, replicas.size());
      voters.removeIf(
          voter -> leaders.isEmpty() || epoch.countConnected(voter, leaders) < leaders.size());
      relaysByEpoch.add(voters);
    }
  }

  boolean isReachable(String venue, int epochIndex) {
    return epochs.get(epochIndex).countConnected(venue, relaysByEpoch.get(epochIndex)) > 0;
  }
}
