package io.leglock.coordinator.leader;

import io.leglock.consensus.Health;
import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.Attempt.Flag;
import io.leglock.coordinator.leader.Attempt.Proposal;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Moves a leadership to the shard's preferred node, or off a node that is slow or stopping. A new
 * leader aborts undecided groups, so admission is suspended until there are none.
 *
 * <pre>
 * LEADING -> DRAINING -> TRANSFERRING -> leadership ends
 * DRAINING | TRANSFERRING -> LEADING, on timeout
 * </pre>
 */
final class LeadershipHandover {
  private static final long MIN_STABLE_NS = TimeUnit.SECONDS.toNanos(3);

  /** Longer than a restart of the preferred node, after which the shard would move once more. */
  private static final long MIN_STABLE_SUBSTITUTE_NS = TimeUnit.SECONDS.toNanos(60);

  private static final long MIN_SLOW_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long STAGGER_NS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final int STAGGER_STEPS = 8;
  private static final long STEP_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(350);

  private enum Step {
    LEADING,
    DRAINING,
    TRANSFERRING
  }

  private final ShardContext context;
  private final LaneContext lane;
  private final CommandLog log;
  private final Attempts attempts;
  private final Admission admission;
  private final Runnable announcer;
  private Step step = Step.LEADING;
  private int successor = -1;
  private long successorSinceNs;
  private long lastHealthyNs;
  private long stepDeadlineNs;

  LeadershipHandover(
      ShardContext context,
      CommandLog log,
      Attempts attempts,
      Admission admission,
      Runnable announcer) {
    this.context = context;
    this.lane = context.lane();
    this.log = log;
    this.attempts = attempts;
    this.admission = admission;
    this.announcer = announcer;
    lastHealthyNs = lane.getNowNs();
  }

  /** Starts a handover if a better leader has been available for long enough. */
  void checkSuccessor() {
    if (step != Step.LEADING) {
      return;
    }
    List<Integer> nodes = lane.getTopology().shards().get(context.shard()).nodes();
    Health ownHealth = getHealth(lane.getNode());
    List<Integer> fitNodes =
        nodes.stream()
            .filter(node -> node != lane.getNode() && !getHealth(node).equals(Health.UNFIT))
            .toList();
    // If another replica is as slow, the cause is shared and would follow the leadership.
    if (fitNodes.isEmpty()
        || !fitNodes.stream().map(this::getHealth).allMatch(ownHealth::isMuchWorseThan)) {
      lastHealthyNs = lane.getNowNs();
    }
    if (lane.isShuttingDown() || !nodes.contains(lane.getNode())) {
      startHandover(findSuccessor(nodes));
    } else if (lane.getNowNs() - lastHealthyNs >= MIN_SLOW_NS) {
      startHandover(findSuccessor(fitNodes));
    } else {
      checkPreferredNodes(nodes, ownHealth);
    }
  }

  private void checkPreferredNodes(List<Integer> nodes, Health ownHealth) {
    int candidate = findSuccessor(nodes.subList(0, nodes.indexOf(lane.getNode())));
    if (candidate != successor) {
      successor = candidate;
      successorSinceNs = lane.getNowNs();
    }
    long minStableNs = successor == nodes.get(0) ? MIN_STABLE_NS : MIN_STABLE_SUBSTITUTE_NS;
    Health health = getHealth(successor);
    if (health.equals(Health.UNFIT) || health.isMuchWorseThan(ownHealth)) {
      successorSinceNs = Math.max(successorSinceNs, lane.getNowNs() + STAGGER_NS - minStableNs);
    }
    // Shards move at different times, so that only a small part of the traffic waits at once.
    long stableNs = minStableNs + context.shard() % STAGGER_STEPS * STAGGER_NS;
    if (lane.getNowNs() - successorSinceNs >= stableNs) {
      startHandover(successor);
    }
  }

  private int findSuccessor(List<Integer> candidates) {
    return candidates.stream()
        .filter(context.replica()::canTransferLeadership)
        .findFirst()
        .orElse(-1);
  }

  private Health getHealth(int node) {
    return context.replica().getHealth(node);
  }

  private void startHandover(int node) {
    if (node >= 0) {
      successor = node;
      enterStep(Step.DRAINING);
    }
  }

  boolean isInProgress() {
    return step != Step.LEADING;
  }

  void poll() {
    if (step == Step.DRAINING && isDrained()) {
      lane.getMetrics().countEvent("leadership_handover");
      enterStep(Step.TRANSFERRING);
      int targetNode = successor;
      log.runAfterApply(() -> context.replica().transferLeadership(targetNode));
    } else if (isInProgress() && lane.getNowNs() >= stepDeadlineNs) {
      lane.getMetrics().countEvent("leadership_handover_abandoned");
      enterStep(Step.LEADING);
      successorSinceNs = lane.getNowNs();
      lastHealthyNs = lane.getNowNs();
      announcer.run();
    }
  }

  private boolean isDrained() {
    return attempts
        .streamAttempts()
        .noneMatch(
            attempt -> attempt.getProposal() == Proposal.BEGIN && !attempt.hasFlag(Flag.INHERITED));
  }

  private void enterStep(Step nextStep) {
    step = nextStep;
    stepDeadlineNs = lane.getNowNs() + STEP_TIMEOUT_NS;
    admission.setSuspended(isInProgress());
  }
}
