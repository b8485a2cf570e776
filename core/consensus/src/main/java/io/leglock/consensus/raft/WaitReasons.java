package io.leglock.consensus.raft;

import io.leglock.consensus.log.Membership;
import io.leglock.protocol.group.NameFormat;
import java.util.Collection;
import java.util.stream.Collectors;

/** The texts of {@code ShardStatus.waitReason}. */
final class WaitReasons {
  static final String CATCHING_UP = "catching up with the leader; no action is needed";
  static final String CONFIRMING_PLACEMENT =
      "confirming that the shard has not moved to another node; no action is needed";
  static final String EMPTIED_MAJORITY =
      "a majority of the voters have empty disks, so committed entries may be lost; restart the other voters at the same time, after which the shard compares its log with the venues";
  static final String NOT_A_VOTER =
      "not a voter; the leader adds or removes this replica as the placement says, so no action is needed while the shard has a leader";

  private WaitReasons() {}

  static String describeProbe(Collection<Integer> missingNodes) {
    return "waiting for the log positions of "
        + formatNodes(missingNodes)
        + ", because this replica's disk may be old or empty; start or reconnect them. If they are dead and no running node's disk was restored, run `leglock cluster resume --without "
        + formatNodes(missingNodes).replace(" ", "")
        + "`. If a majority of the shard's disks are old or lost, run `leglock recover`";
  }

  static String describeLostLogs(Collection<Integer> lostNodes) {
    return "the log was damaged or missing on "
        + formatNodes(lostNodes)
        + ", and no other replica is sure to have every committed entry";
  }

  static String describeTwoLeaders(int leader, int otherLeader, int term) {
    return "%s and %s both lead term %d, so a majority of the disks were restored or emptied"
        .formatted(
            NameFormat.COORDINATOR.format(leader),
            NameFormat.COORDINATOR.format(otherLeader),
            term);
  }

  static String describeLostCommit(int leader, int term) {
    return "%s leads term %d without a committed entry, so a majority of the logs were restored or damaged"
        .formatted(NameFormat.COORDINATOR.format(leader), term);
  }

  static String describeNoLeader(Membership membership) {
    return "no leader; an election needs "
        + membership.getMajority()
        + " of "
        + formatNodes(membership.voters())
        + ", one of them with the latest log; start or reconnect those that are down";
  }

  private static String formatNodes(Collection<Integer> nodes) {
    return nodes.stream().map(NameFormat.COORDINATOR::format).collect(Collectors.joining(", "));
  }
}
