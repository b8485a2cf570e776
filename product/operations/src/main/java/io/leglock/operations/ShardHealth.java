package io.leglock.operations;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.group.NameFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The state of one shard, derived from the reports of its replicas.
 *
 * @param desiredNodes the configured placement, with the preferred leader first
 * @param problems what is wrong with the shard, and what to do about it
 */
public record ShardHealth(
    int shard,
    State state,
    @Nullable String leader,
    int term,
    List<String> votingNodes,
    List<String> desiredNodes,
    List<String> problems) {

  /** The states of a shard, from worst to best. */
  public enum State {
    /** The shard has lost data, and serves nothing. */
    STOPPED,
    /** No leader serves groups. */
    WAITING,
    /** The membership differs from the placement. */
    MOVING,
    /** A replica is down or catching up. */
    DEGRADED,
    HEALTHY
  }

  /**
   * Derives the state of {@code shard}.
   *
   * @param replicas the status of each reachable replica, by node name
   * @param isConfigLogMoving whether the config log, which moves with shard 0, is still moving
   */
  static ShardHealth assessShard(
      int shard,
      List<String> desiredNodes,
      Map<String, ShardStatus> replicas,
      Map<String, ProcessReport> reports,
      boolean isConfigLogMoving) {
    Optional<ShardStatus> leader =
        replicas.values().stream()
            .filter(status -> status.leaderNode() == status.node())
            .max(Comparator.comparingInt(ShardStatus::term));
    Optional<ShardStatus> newest =
        leader.or(
            () ->
                replicas.values().stream()
                    .max(Comparator.comparingLong(ShardStatus::appliedIndex)));
    List<String> votingNodes =
        newest.map(ShardStatus::votingNodes).orElse(List.of()).stream()
            .sorted()
            .map(NameFormat.COORDINATOR::format)
            .toList();
    Set<String> members = new TreeSet<>(desiredNodes);
    members.addAll(votingNodes);
    List<String> problems = new ArrayList<>();
    boolean hasUnreadableMember = false;
    for (String name : members) {
      ShardStatus status = replicas.get(name);
      ProcessReport report = reports.getOrDefault(name, new ProcessReport(null, null));
      boolean isDown = status == null && !report.reachable();
      if (report.isUnreadable()) {
        hasUnreadableMember = true;
        problems.add(name + " runs, but its status cannot be read: " + report.waitReason());
      } else if (isDown && leader.isEmpty() && !desiredNodes.contains(name)) {
        problems.add(
            ("%s is down, and the replicas do not know that it has left: start it, or if it is gone,"
                    + " start all nodes on empty data directories and run `leglock recover`")
                .formatted(name));
      } else if (isDown) {
        problems.add(
            "%s is down: start it with `leglock cluster up`, or run `leglock node replace`"
                .formatted(name));
      } else if (status == null) {
        problems.add(name + " has not opened its replica yet");
      } else if (status.waitReason() != null && status.stop() == null) {
        problems.add(name + ": " + status.waitReason());
      }
    }
    State state = problems.isEmpty() ? State.HEALTHY : State.DEGRADED;
    Optional<ShardStop> stop =
        replicas.values().stream().map(ShardStatus::stop).filter(Objects::nonNull).findFirst();
    if (stop.isPresent()) {
      state = State.STOPPED;
      problems.add(
          0,
          "stopped (%s): %s: see docs/runbook.md"
              .formatted(stop.get().cause(), stop.get().detail()));
    } else if (leader.filter(status -> status.waitReason() == null).isEmpty()) {
      state = State.WAITING;
      problems.add(
          0,
          leader.isEmpty() && hasUnreadableMember
              ? "the leader is unknown"
              : "no leader serves groups");
    } else if (!Set.copyOf(votingNodes).equals(Set.copyOf(desiredNodes))) {
      state = State.MOVING;
      problems.add(0, "replicas are moving from " + votingNodes + " to " + desiredNodes);
    } else if (isConfigLogMoving) {
      state = State.MOVING;
      problems.add(0, "the config log is moving to " + desiredNodes);
    }
    // The shard's state stays HEALTHY, so that a dead venue blocks no operation on the nodes.
    for (int venue : leader.map(ShardStatus::unverifiedVenues).orElse(List.of())) {
      String name = NameFormat.VENUE.format(venue);
      problems.add(
          name
              + " has not logged on since the replicas restarted: until it does, "
              + (leader.orElseThrow().awaitedVenues().contains(venue)
                  ? "no group starts and no feed ends: start it, or run `leglock cluster waive %s`"
                      .formatted(name)
                  : "no ID reads NOT_FOUND"));
    }
    leader
        .map(ShardStatus::overdueGroups)
        .ifPresent(groups -> problems.add("overdue groups: " + groups + ": see docs/runbook.md"));
    String leaderName =
        leader.map(status -> NameFormat.COORDINATOR.format(status.node())).orElse(null);
    return new ShardHealth(
        shard,
        state,
        leaderName,
        newest.map(ShardStatus::term).orElse(0),
        votingNodes,
        desiredNodes,
        problems);
  }

  String describeProblems() {
    return "shard " + shard + ": " + String.join("; ", problems);
  }
}
