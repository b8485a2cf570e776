package io.leglock.coordinator.leader;

import io.leglock.consensus.Health;
import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Flag;
import io.leglock.coordinator.leader.LeaderGroupState.Proposal;
import io.leglock.coordinator.path.PathSurvey;
import io.leglock.coordinator.path.SurveyResult;
import io.leglock.protocol.group.GroupView;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Moves a leadership to the shard's preferred node, or off a node that is slow, badly connected,
 * damaged or stopping. A new leader aborts undecided groups, so admission is suspended until there
 * are none.
 *
 * <pre>
 * LEADING -> DRAINING -> TRANSFERRING -> leadership ends
 * DRAINING | TRANSFERRING -> LEADING, on timeout
 * DRAINING | TRANSFERRING -> resignation, on timeout or without a successor, after {@link #retire}
 * </pre>
 */
final class LeadershipHandover {
  /** A survey follows each of these waits. */
  private static final long MIN_STABLE_NS = TimeUnit.MILLISECONDS.toNanos(2_650);

  /** Longer than a restart of the preferred node, after which the shard would move once more. */
  private static final long MIN_STABLE_SUBSTITUTE_NS = TimeUnit.SECONDS.toNanos(60);

  private static final long MIN_SLOW_NS = TimeUnit.MILLISECONDS.toNanos(650);

  /** A thread that is still slow this long after an overload began is on a slow host. */
  private static final long OVERLOAD_SETTLING_NS = TimeUnit.SECONDS.toNanos(3);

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
  private final LeaderGroups groups;
  private final Admission admission;
  private final Runnable announcer;
  private final PathSurvey survey;
  private Step step = Step.LEADING;
  private int successor = -1;
  private int pendingTarget = -1;
  private int preferredNode = -1;
  private long preferredSinceNs;
  private long lastHealthyNs;
  private long stepDeadlineNs;
  private long undecidedCount;
  private int stepNumber;
  private boolean isRetiring;

  LeadershipHandover(
      ShardContext context,
      CommandLog log,
      LeaderGroups groups,
      Admission admission,
      Runnable announcer) {
    this.context = context;
    this.lane = context.lane();
    this.log = log;
    this.groups = groups;
    this.admission = admission;
    this.announcer = announcer;
    survey = new PathSurvey(context, groups.venueLinks);
    lastHealthyNs = lane.getNowNs();
  }

  void countSubmission(GroupView group) {
    survey.countSubmission(group);
  }

  /** Starts a handover if a better leader has been available for long enough. */
  void checkSuccessor() {
    if (step != Step.LEADING) {
      return;
    }
    List<Integer> nodes = listDesiredNodes();
    Health ownHealth = getHealth(lane.getNode());
    List<Integer> eligibleNodes =
        nodes.stream()
            .filter(node -> node != lane.getNode() && !getHealth(node).equals(Health.INELIGIBLE))
            .toList();
    // If another replica is as slow, the cause is shared and would follow the leadership.
    if (eligibleNodes.isEmpty()
        || !eligibleNodes.stream().map(this::getHealth).allMatch(ownHealth::isMuchWorseThan)) {
      lastHealthyNs = lane.getNowNs();
    }
    if (mustLeave()) {
      startHandover(findSuccessor(nodes));
      return;
    }
    // The load causes the thread's delay and its slow paths, and would follow the leadership. A
    // return to the preferred node still helps, since it can end the sharing of a lane.
    boolean isOverloaded = admission.hasOverloadAfter(lane.getNowNs() - OVERLOAD_SETTLING_NS);
    if (isOverloaded) {
      lastHealthyNs = lane.getNowNs();
    }
    List<Integer> candidates =
        lane.getNowNs() - lastHealthyNs >= MIN_SLOW_NS
            ? eligibleNodes
            : listStablePreferredNodes(nodes, ownHealth);
    SurveyResult result = survey.poll(!candidates.isEmpty(), log.getDelayNs());
    if (result != null) {
      applySurvey(result, isOverloaded ? List.of() : eligibleNodes, candidates);
    }
  }

  /** {@code candidates} are those that should lead unless their paths are worse. */
  private void applySurvey(
      SurveyResult result, List<Integer> eligibleNodes, List<Integer> candidates) {
    int betterNode = findSuccessor(result.listBetterNodes(eligibleNodes));
    if (betterNode >= 0) {
      lane.getMetrics().countEvent("leadership_handover_for_paths");
      survey.onHandover(betterNode);
      startHandover(betterNode);
    } else {
      startHandover(findSuccessor(candidates.stream().filter(result::isAcceptable).toList()));
    }
  }

  /** Ends this leadership once its begun groups are decided, even if it has no successor. */
  void retire() {
    if (!isRetiring) {
      isRetiring = true;
      if (step != Step.TRANSFERRING) {
        enterStep(Step.DRAINING);
      }
    }
  }

  boolean isRetiring() {
    return isRetiring;
  }

  private boolean mustLeave() {
    return isRetiring || lane.isShuttingDown() || !listDesiredNodes().contains(lane.getNode());
  }

  private List<Integer> listDesiredNodes() {
    return lane.getTopology().shards().get(context.shard()).nodes();
  }

  /**
   * Returns the first of the nodes that precede this one, if it has been healthy for long enough.
   */
  private List<Integer> listStablePreferredNodes(List<Integer> nodes, Health ownHealth) {
    int candidate = findSuccessor(nodes.subList(0, nodes.indexOf(lane.getNode())));
    if (candidate != preferredNode) {
      preferredNode = candidate;
      preferredSinceNs = lane.getNowNs();
    }
    long minStableNs = candidate == nodes.get(0) ? MIN_STABLE_NS : MIN_STABLE_SUBSTITUTE_NS;
    Health health = getHealth(candidate);
    if (health.equals(Health.INELIGIBLE) || health.isMuchWorseThan(ownHealth)) {
      preferredSinceNs = Math.max(preferredSinceNs, lane.getNowNs() + STAGGER_NS - minStableNs);
    }
    // Shards move at different times, so that only a small part of the traffic waits at once.
    long stableNs = minStableNs + context.shard() % STAGGER_STEPS * STAGGER_NS;
    return lane.getNowNs() - preferredSinceNs >= stableNs ? List.of(candidate) : List.of();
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
    if (step == Step.DRAINING) {
      continueDrain();
    }
    transferIfReady();
    if (!isInProgress()
        || lane.getNowNs() < stepDeadlineNs
        || context.replica().isTransferringLeadership()) {
      return;
    }
    if (isRetiring) {
      context.replica().resignLeadership();
      return;
    }
    lane.getMetrics().countEvent("leadership_handover_abandoned");
    enterStep(Step.LEADING);
    preferredSinceNs = lane.getNowNs();
    lastHealthyNs = lane.getNowNs();
    announcer.run();
  }

  /** Each decision extends the drain, so slow votes finish and a silent venue ends it early. */
  private void continueDrain() {
    long previousCount = undecidedCount;
    undecidedCount = countUndecidedGroups();
    if (undecidedCount == 0) {
      startTransfer();
    } else if (undecidedCount < previousCount) {
      stepDeadlineNs = Math.max(stepDeadlineNs, lane.getNowNs() + STEP_TIMEOUT_NS);
    }
  }

  private void startTransfer() {
    lane.getMetrics().countEvent("leadership_handover");
    enterStep(Step.TRANSFERRING);
    int transferStepNumber = stepNumber;
    log.runAfterApply(
        () -> {
          if (stepNumber != transferStepNumber) {
            return;
          }
          int targetNode = mustLeave() ? findSuccessor(listDesiredNodes()) : successor;
          if (targetNode >= 0) {
            pendingTarget = targetNode;
            transferIfReady();
          } else {
            stepDeadlineNs = lane.getNowNs();
          }
        });
  }

  /** A follower is not ready for one round trip after a lost or reordered message. */
  private void transferIfReady() {
    if (pendingTarget >= 0 && context.replica().canTransferLeadership(pendingTarget)) {
      context.replica().transferLeadership(pendingTarget);
      pendingTarget = -1;
    }
  }

  private long countUndecidedGroups() {
    return groups.listGroups().stream()
        .filter(group -> group.getProposal() == Proposal.BEGIN && !group.hasFlag(Flag.INHERITED))
        .count();
  }

  private long computeMaxVoteTimeoutNs() {
    return groups.venueLinks.getMaxVoteTimeoutNs(
        IntStream.range(0, lane.getTopology().catalog().venueCount()).boxed().toList());
  }

  private void enterStep(Step nextStep) {
    step = nextStep;
    stepNumber++;
    pendingTarget = -1;
    undecidedCount = 0;
    // A leader that must leave would retry at once, so it waits until every vote has timed out.
    long voteNs = step == Step.DRAINING && mustLeave() ? computeMaxVoteTimeoutNs() : 0;
    stepDeadlineNs = lane.getNowNs() + voteNs + STEP_TIMEOUT_NS;
    admission.setSuspended(isInProgress());
  }
}
