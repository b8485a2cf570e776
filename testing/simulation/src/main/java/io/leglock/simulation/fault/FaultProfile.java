package io.leglock.simulation.fault;

import io.leglock.protocol.message.MessageType;
import java.util.List;

/**
 * The faults from which a run draws. Some races need three or four particular faults within one
 * group's life, which an even mix almost never produces. A repeated element is more likely.
 *
 * @param triggerTypes the messages whose sending can start a fault
 * @param venueProbability how often a fault hits a venue instead of a coordinator node
 * @param maxIntervalMs the upper limit of a run's mean time between faults
 */
record FaultProfile(
    List<FaultKind> kinds,
    List<MessageType> triggerTypes,
    double venueProbability,
    int maxIntervalMs) {
  private static final FaultProfile EVEN_MIX =
      new FaultProfile(
          List.of(FaultKind.values()),
          List.of(
              MessageType.RESERVE,
              MessageType.VOTE,
              MessageType.VOTE,
              MessageType.CONFIRM,
              MessageType.RESOLVED,
              MessageType.RELEASE,
              MessageType.PREPARE,
              MessageType.ACCEPT,
              MessageType.BALLOT_REPLY),
          0.45,
          1_000);

  private static final FaultProfile VENUE_RESTARTS =
      new FaultProfile(
          List.of(
              FaultKind.OLD_DISK,
              FaultKind.OLD_DISK,
              FaultKind.OLD_DISK,
              FaultKind.EMPTY_DISK,
              FaultKind.CRASH,
              FaultKind.ISOLATION,
              FaultKind.CLOCK_STEP),
          List.of(
              MessageType.VOTE,
              MessageType.RESOLVED,
              MessageType.RESOLVED,
              MessageType.PREPARE,
              MessageType.ACCEPT,
              MessageType.INTENT_REQUEST,
              MessageType.INTENT_REPORT,
              MessageType.REPLAY_PAGE),
          0.9,
          500);

  private static final FaultProfile REPLICA_CHANGES =
      new FaultProfile(
          List.of(
              FaultKind.OLD_DISK,
              FaultKind.OLD_DISK,
              FaultKind.EMPTY_DISK,
              FaultKind.CRASH,
              FaultKind.PAUSE,
              FaultKind.DISK_STALL,
              FaultKind.ISOLATION,
              FaultKind.PARTITION,
              FaultKind.MEMBERSHIP_CHANGE,
              FaultKind.MEMBERSHIP_CHANGE),
          List.of(
              MessageType.CONSENSUS_MESSAGE,
              MessageType.CONSENSUS_MESSAGE,
              MessageType.LEADER_NOTICE,
              MessageType.ARCHIVE_REQUEST,
              MessageType.ARCHIVE_PAGE),
          0.05,
          500);

  private static final FaultProfile FAILING_DISKS =
      new FaultProfile(
          List.of(
              FaultKind.ARCHIVE_DAMAGE,
              FaultKind.ARCHIVE_DAMAGE,
              FaultKind.ARCHIVE_DAMAGE,
              FaultKind.LOG_DAMAGE,
              FaultKind.LOG_DAMAGE,
              FaultKind.OLD_DISK,
              FaultKind.CRASH,
              FaultKind.CRASH_COORDINATORS,
              FaultKind.SLOW_DISK,
              FaultKind.ISOLATION),
          List.of(
              MessageType.CONSENSUS_MESSAGE, MessageType.ARCHIVE_REQUEST, MessageType.ARCHIVE_PAGE),
          0.15,
          500);

  static final List<FaultProfile> PROFILES =
      List.of(EVEN_MIX, VENUE_RESTARTS, REPLICA_CHANGES, FAILING_DISKS);
}
