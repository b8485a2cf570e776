package io.leglock.coordinator.path;

import io.leglock.consensus.Health;
import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.message.path.PathQuery;
import io.leglock.protocol.message.path.PathReport;
import io.leglock.protocol.message.path.RoundTrips;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has all replicas of a leader's shard probe the same venues, peers and gateways at the same time.
 * A fault of the target then affects every result alike, and only a fault of a path shows.
 */
public final class PathSurvey {
  /** Just under the interval of the lane's maintenance, which calls {@link #poll}. */
  private static final long ROUND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(45);

  private static final int ROUND_COUNT = 7;
  private static final int MAX_TIMED_VENUE_COUNT = 8;
  private static final long MIN_MARGIN_MICROS = 15_000;

  /** A probe waits for the leader's threads on its way out and back. */
  private static final int MARGIN_PER_LANE_DELAY = 4;

  private static final long SUSPECT_LOG_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** While a symptom lasts or recurs, the gap between surveys doubles up to the maximum. */
  private static final long MIN_GAP_NS = TimeUnit.MILLISECONDS.toNanos(125);

  private static final long MAX_GAP_NS = TimeUnit.SECONDS.toNanos(2);

  /** Finds a slow path that causes no symptom, as with long locks. */
  private static final long ROUTINE_GAP_NS = TimeUnit.SECONDS.toNanos(10);

  /** A lane that is this late has its own queues in every round trip, for the following time. */
  private static final long LATE_LANE_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long LATE_LANE_MEMORY_NS = TimeUnit.SECONDS.toNanos(3);

  /** How many surveys in a row must find a better replica if their results are doubtful. */
  private static final int CONFIRMATION_COUNT = 3;

  private final ShardContext context;
  private final LaneContext lane;
  private final VenueLinks venueLinks;
  private final PathProber prober;
  private final VenueTraffic traffic = new VenueTraffic();
  private final BitSet suspectVenues = new BitSet();
  private @Nullable PathQuery query;
  private int roundCount;
  private long nextRoundNs;
  private long lastEndNs;
  private long gapNs = MIN_GAP_NS;
  private long quietUntilNs = Long.MIN_VALUE;
  private long surveyedSubmissionCount;
  private boolean wasRequested;
  private long lateUntilNs = Long.MIN_VALUE;
  private int agreeingCount;

  public PathSurvey(ShardContext context, VenueLinks venueLinks) {
    this.context = context;
    this.lane = context.lane();
    this.venueLinks = venueLinks;
    prober = lane.getPaths().getProber(context.shard());
    prober.holdTimer.endHold(lane.getNowNs());
    lastEndNs = lane.getNowNs();
  }

  public void countSubmission(GroupView group) {
    traffic.countSubmission(group);
  }

  /** Reports what the last survey found, and keeps the leadership away from here for a while. */
  public void onHandover(int successor) {
    List<RoundTrips> own = prober.createReport().venues();
    List<RoundTrips> other =
        Objects.requireNonNull(prober.getPeerReports().get(successor)).venues();
    for (int venue = 0; venue < Math.min(own.size(), other.size()); venue++) {
      prober.failedPaths.setFailed(
          venue, own.get(venue).count() == 0 && other.get(venue).count() > 0);
    }
    if (!prober.holdTimer.isHolding(lane.getNowNs())) {
      prober.holdTimer.startHold(lane.getNowNs());
    }
  }

  /**
   * Starts or continues a survey if one is due, and returns its result when it ends.
   *
   * @param isRequested whether a handover waits for a survey
   */
  public @Nullable SurveyResult poll(boolean isRequested, long logDelayNs) {
    long nowNs = lane.getNowNs();
    if (Math.max(lane.getStandingDelayNs(), 1_000L * getLaneDelayMicros()) >= LATE_LANE_NS) {
      lateUntilNs = nowNs + LATE_LANE_MEMORY_NS;
    }
    boolean isNewSymptom = updateSuspectVenues();
    if ((isRequested && !wasRequested) || (isNewSymptom && nowNs >= quietUntilNs)) {
      gapNs = 0;
    }
    if (isNewSymptom) {
      quietUntilNs = nowNs + MAX_GAP_NS;
    }
    wasRequested = isRequested;
    boolean hasSymptom =
        !suspectVenues.isEmpty()
            || logDelayNs > SUSPECT_LOG_DELAY_NS
            || lane.getPaths().isCutOffFromGateway();
    boolean isIdle = gapNs > 0 && traffic.getSubmissionCount() == surveyedSubmissionCount;
    long unrequestedGapNs =
        hasSymptom ? Math.max(gapNs, venueLinks.getMinSurveyGapNs()) : ROUTINE_GAP_NS;
    boolean isDue =
        nowNs - lastEndNs >= (isRequested ? gapNs : Math.min(unrequestedGapNs, ROUTINE_GAP_NS));
    if (query == null && isDue && (isRequested || !isIdle) && listNodes().size() > 1) {
      startSurvey();
    }
    return query != null && nowNs >= nextRoundNs ? runRound(query) : null;
  }

  /** Returns whether a venue has become suspect. */
  private boolean updateSuspectVenues() {
    boolean isNew = false;
    for (int venue = 0; venue < getVenueCount(); venue++) {
      VenueLink link = venueLinks.getLink(venue);
      boolean isSuspect = !link.isAvailable() || link.isLateFor(0);
      isNew |= isSuspect && !suspectVenues.get(venue);
      suspectVenues.set(venue, isSuspect);
    }
    return isNew;
  }

  private void startSurvey() {
    lane.getMetrics().countEvent("path_survey");
    List<Integer> venues =
        IntStream.range(0, getVenueCount())
            .boxed()
            .sorted(Comparator.<Integer>comparingDouble(traffic::getShare).reversed())
            .toList();
    List<Integer> timedVenues =
        Stream.concat(venues.stream().filter(suspectVenues::get), venues.stream())
            .distinct()
            .limit(MAX_TIMED_VENUE_COUNT)
            .toList();
    query = new PathQuery(context.shard(), lane.getRandom().nextLong(), timedVenues);
    roundCount = 0;
    gapNs = Math.max(MIN_GAP_NS, Math.min(2 * gapNs, MAX_GAP_NS));
    surveyedSubmissionCount = traffic.getSubmissionCount();
  }

  private @Nullable SurveyResult runRound(PathQuery current) {
    nextRoundNs = lane.getNowNs() + ROUND_INTERVAL_NS;
    if (roundCount++ < ROUND_COUNT) {
      prober.answerQuery(current);
      prober.sendToPeers(current);
      return null;
    }
    query = null;
    lastEndNs = lane.getNowNs();
    PathReport own = prober.createReport();
    SurveyResult result = new SurveyResult(lane.getNowNs() < lateUntilNs);
    // A deposed leader's query can have restarted the prober.
    if (own.surveyId() == current.surveyId()) {
      prober
          .getPeerReports()
          .forEach(
              (node, report) -> result.addFollower(node, compare(own, report), report.isHeld()));
    }
    agreeingCount = result.listBetterNodes(listNodes()).isEmpty() ? 0 : agreeingCount + 1;
    if (result.isDoubtful() && agreeingCount > 0 && agreeingCount < CONFIRMATION_COUNT) {
      gapNs = 0;
      return null;
    }
    return result;
  }

  private int getLaneDelayMicros() {
    Health health = context.replica().getHealth(lane.getNode());
    return health.equals(Health.INELIGIBLE) ? 0 : health.delayMicros();
  }

  private PathComparison compare(PathReport own, PathReport follower) {
    PathComparison comparison =
        new PathComparison(MIN_MARGIN_MICROS + (long) MARGIN_PER_LANE_DELAY * getLaneDelayMicros());
    for (int venue = 0; venue < Math.min(own.venues().size(), follower.venues().size()); venue++) {
      RoundTrips ownTrips = own.venues().get(venue);
      // While votes arrive, a probe without an answer only waits behind the leader's own traffic.
      boolean isQueued = ownTrips.count() == 0 && venueLinks.getLink(venue).isAvailable();
      comparison.addPath(
          traffic.getShare(venue),
          ownTrips,
          follower.venues().get(venue),
          !isQueued && !follower.reconnectingVenues().contains(venue));
    }
    comparison.addPeers(own.peers(), follower.peers(), listNodes().size());
    comparison.addGateways(
        own.gateways(), follower.gateways(), lane.getPaths().isCutOffFromGateway());
    return comparison;
  }

  private List<Integer> listNodes() {
    return lane.getTopology().shards().get(context.shard()).nodes();
  }

  private int getVenueCount() {
    return lane.getTopology().catalog().venueCount();
  }
}
