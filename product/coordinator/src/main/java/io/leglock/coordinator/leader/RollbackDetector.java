package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.SequenceGaps;
import io.leglock.coordinator.state.VenueQuorum;
import io.leglock.coordinator.state.VenueVerification.State;
import io.leglock.coordinator.state.VenueVerifications;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.group.GroupTerms;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.WaiverReply;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a shard that is behind one of its venues. Replicas that were restored or emptied agree with
 * each other, so after a cold start only the venues can tell. The leader therefore exchanges
 * nothing but logons with a venue until it has verified it, and begins no group until it has
 * verified a read quorum of the {@link VenueQuorum}. See journal/shard-rollback.md and
 * journal/venue-quorum.md.
 */
final class RollbackDetector {
  /** One step of a ballot, so that a lock with a dead peer still ends within its bound. */
  private static final long LOGON_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private final ShardContext context;
  private final LaneContext lane;
  private final CommandLog log;
  private final int term;
  private final Runnable verificationListener;

  /** Has each verification from its proposal on, and each waiver once it is applied. */
  private final VenueVerifications verifications;

  /**
   * With fewer than three open venues, one dead venue would stop all trading after a restart of two
   * nodes. So a voter that kept running counts as proof there, although it may lag.
   */
  private final boolean trustsContinuousVoter;

  /** What each venue that this leader has verified knew then, before any watermark reached it. */
  private final Map<Integer, Long> nextSequenceByVenue = new HashMap<>();

  private final int initialVenueCount;
  private final long startNs;
  private long lastVerificationNs;
  private @Nullable Refusal awaitedVenueRefusal;
  private boolean isAwaitingLogons = true;
  private boolean isStopProposed;
  private boolean hasBegunGroup;

  /** Appends the first command of {@code term}, so {@code log} must be empty. */
  RollbackDetector(
      ShardContext context,
      CommandLog log,
      int term,
      boolean isColdStart,
      Runnable verificationListener) {
    this.context = context;
    this.lane = context.lane();
    this.log = log;
    this.term = term;
    this.verificationListener = verificationListener;
    initialVenueCount = lane.getTopology().catalog().manifest().initialVenueCount();
    startNs = lane.getNowNs();
    lastVerificationNs = startNs;
    List<ShardProgress> newBounds = isColdStart ? computeBounds(context) : List.of();
    verifications = context.state().getVerifications().createCopy();
    verifications.startTerm(new TermStart(term, context.state().getNextSequence()), newBounds);
    log.append(new Command.StartTerm(newBounds));
    VenueQuorum quorum = context.state().getVenueMembership().getCurrent();
    trustsContinuousVoter =
        isColdStart
            && quorum != null
            && quorum.getCopyCount() < 2
            && context.replica().hasContinuousVoter();
    if (trustsContinuousVoter) {
      restoreEarlierWaits(context.state().getVerifications());
    }
    updateRefusal();
  }

  /**
   * Each venue is still verified before its use, but only an earlier cold start makes others wait.
   */
  private void restoreEarlierWaits(VenueVerifications earlier) {
    List<Integer> earlierAwaited = earlier.listVenues(State.AWAITED);
    List<Integer> earlierSkipped = earlier.listVenues(State.SKIPPED);
    for (int venue : listAwaitedVenues()) {
      if (earlierSkipped.contains(venue)) {
        verifications.endWait(venue, State.SKIPPED);
        log.append(new Command.SkipVenueVerification(venue));
      } else if (!earlierAwaited.contains(venue)) {
        coverVenue(venue);
      }
    }
  }

  private void coverVenue(int venue) {
    lane.getMetrics().countEvent("venue_covered");
    verifications.endWait(venue, State.COVERED);
    log.append(new Command.CoverVenue(venue));
  }

  /** No earlier leader's watermark has passed a group of its venue that has no outcome. */
  private static List<ShardProgress> computeBounds(ShardContext context) {
    long nextSequence = context.state().getNextSequence();
    // The log can name a venue that this node's config does not list yet.
    int venueCount =
        Stream.concat(
                context.state().getGroups().listOpenGroups().stream()
                    .flatMap(open -> open.getGroup().listVenues().stream())
                    .map(venue -> venue + 1),
                listQuorums(context).stream().map(VenueQuorum::getVenueCount))
            .reduce(context.lane().getTopology().catalog().venueCount(), Math::max);
    long[] watermarks = new long[venueCount];
    Arrays.fill(watermarks, nextSequence);
    for (OpenGroup open : context.state().getGroups().listOpenGroups()) {
      if (open.getPhase() != OpenGroup.Phase.COMMITTED) {
        for (int venue : open.getGroup().listVenues()) {
          watermarks[venue] = Math.min(watermarks[venue], open.getSequence());
        }
      }
    }
    return Arrays.stream(watermarks)
        .mapToObj(watermark -> new ShardProgress(nextSequence, watermark))
        .toList();
  }

  private static List<VenueQuorum> listQuorums(ShardContext context) {
    return Stream.concat(
            Stream.ofNullable(context.state().getVenueMembership().getCurrent()),
            Stream.ofNullable(context.state().getVenueMembership().getNext()))
        .toList();
  }

  /**
   * Precedes each BEGIN. An unverified venue may hold a lock of a lost group and ask its peers
   * about it, so no new group may get that sequence number.
   *
   * @return how many sequence numbers the appended command skips, or 0
   */
  long skipLostSequences() {
    if (!hasBegunGroup) {
      hasBegunGroup = true;
      long nextSequence = context.state().getNextSequence();
      for (int venue : verifications.listVenues()) {
        ShardProgress bound = Objects.requireNonNull(verifications.findBound(venue));
        if (nextSequence - bound.nextSequence() < SequenceGaps.MIN_LENGTH) {
          long count = SequenceGaps.drawLength(lane.getRandom());
          log.append(new Command.SkipSequences(count));
          return count;
        }
      }
    }
    return 0;
  }

  Set<Integer> listUnverifiedVenues() {
    Set<Integer> venues = new HashSet<>(verifications.listVenues());
    IntStream.range(initialVenueCount, lane.getTopology().catalog().venueCount())
        .filter(venue -> !isVerified(venue))
        .forEach(venues::add);
    return venues;
  }

  boolean isVerified(int venue) {
    return verifications.isVerified(venue, initialVenueCount);
  }

  /** Returns whether an ID that the shard lacks counts as new, for the legs of {@code group}. */
  boolean canTrustLookup(GroupTerms group) {
    return awaitedVenueRefusal == null && hasVerifiedOrCoveredVenue(group);
  }

  /** Returns why no group may begin and no feed may end, or null. */
  @Nullable Refusal findAwaitedVenueRefusal() {
    return awaitedVenueRefusal;
  }

  /** Returns why no ID may read NOT_FOUND, or null. */
  @Nullable String findNotFoundDelay() {
    List<Integer> venues =
        trustsContinuousVoter && isAwaitingLogons
            ? verifications.listVenues()
            : verifications.listBlockingVenues(lane.getVenueHours()::isClosed);
    return venues.isEmpty() ? null : describeWait(venues.get(0));
  }

  /** Logs the waivers of {@code request}, and replies once they are applied. */
  void skipVerifications(Requester requester, WaiverRequest request) {
    if (!log.hasCallbackCapacity()) {
      requester.sendError(ErrorCode.OVERLOADED, "the shard's log is full");
      return;
    }
    List<Integer> venues = listAwaitedVenues().stream().filter(request.venues()::contains).toList();
    venues.forEach(venue -> log.append(new Command.SkipVenueVerification(venue)));
    log.runAfterApply(
        () -> {
          venues.forEach(venue -> verifications.endWait(venue, State.SKIPPED));
          updateRefusal();
          verificationListener.run();
          requester.sendReply(new WaiverReply(request.requestId(), listAwaitedVenues()));
        });
  }

  /** Returns whether a rollback may have lost an outcome of the begun {@code group}. */
  boolean precedesColdStart(LeaderGroupState group) {
    return verifications.precedesColdStart(group.getSequence());
  }

  /** Any venue of an undecided group may have executed it, so each gets time to say so. */
  boolean canAbort(LeaderGroupState group) {
    return isAwaitingLogons
        ? group.listVenues().stream().allMatch(this::isVerified)
        : group.listVenues().stream().anyMatch(this::isVerified);
  }

  /**
   * A BEGIN that none of its venues knows of or asks about may have been uncommitted, and its ID
   * may have traded in a lost term. So its abort waits like a new group.
   */
  boolean canAbortUnasked(LeaderGroupState group) {
    return canAbort(group)
        && (awaitedVenueRefusal == null
            || group.listVenues().stream()
                .anyMatch(
                    venue -> group.getSequence() < nextSequenceByVenue.getOrDefault(venue, 0L)));
  }

  void poll() {
    if (isAwaitingLogons && lane.getNowNs() >= startNs + LOGON_WAIT_NS) {
      isAwaitingLogons = false;
      verificationListener.run();
    }
    // A running venue gets time to log on, since it may know of more than the quorum must.
    if (awaitedVenueRefusal != null && lane.getNowNs() >= lastVerificationNs + LOGON_WAIT_NS) {
      coverVenues();
      if (awaitedVenueRefusal == null) {
        verificationListener.run();
      }
    }
  }

  /** Returns whether {@code reply} may open or renew this leader's sessions at {@code venue}. */
  boolean checkLogonReply(int venue, LogonReply reply) {
    if (reply.term() < term) {
      // Its progress refers to the groups that an earlier leader listed, which may have closed.
      return false;
    }
    ShardProgress bound = verifications.findBound(venue);
    long nextSequence = context.state().getNextSequence();
    String evidence =
        findEvidence(
            reply.progress(),
            bound != null ? bound : new ShardProgress(nextSequence, nextSequence));
    if (evidence == null && verifications.lacksTerm(venue, reply.assigningTerm())) {
      evidence =
          "knows a sequence number of term %d, which the shard's replicas lacked"
              .formatted(reply.assigningTerm().term());
    }
    if (evidence != null) {
      proposeStop("venue " + NameFormat.VENUE.format(venue) + " " + evidence);
      return false;
    }
    if (!isVerified(venue) && reply.term() > term) {
      // A rollback may have lost terms and no group. The venue fences this term, so try the next.
      context.replica().resignLeadership();
    } else if (!isVerified(venue) && reply.term() == term) {
      if (reply.logonSentNs() < startNs || reply.logonSentNs() > lane.getNowNs()) {
        // A lost history had this term too, and its logon listed no undecided group.
        return false;
      }
      lastVerificationNs = lane.getNowNs();
      nextSequenceByVenue.put(venue, reply.progress().nextSequence());
      verifications.markVerified(venue);
      log.append(new Command.VerifyVenue(venue));
      updateRefusal();
      verificationListener.run();
    }
    return reply.term() == term;
  }

  /**
   * Ends the wait for each venue that has been closed since the logged quorum, and for the last
   * other one if the rest are a read quorum.
   */
  private void coverVenues() {
    List<VenueQuorum> quorums = listQuorums(context);
    if (quorums.isEmpty() || isStopProposed) {
      return;
    }
    long nowMs = lane.getUnixTimeMs();
    List<Integer> missingVenues =
        verifications.listBlockingVenues(venue -> false).stream()
            .filter(
                venue ->
                    !lane.getVenueHours().isClosed(venue)
                        || quorums.stream().anyMatch(quorum -> quorum.mayHaveOpened(venue, nowMs)))
            .toList();
    boolean hasReadQuorum =
        missingVenues.size() == 1
            && Stream.concat(quorums.stream(), Stream.of(lane.getVenueHours().getQuorum()))
                .allMatch(quorum -> quorum.toleratesAbsence(missingVenues.get(0)));
    for (int venue : listAwaitedVenues()) {
      if (hasReadQuorum || !missingVenues.contains(venue)) {
        coverVenue(venue);
      }
    }
    updateRefusal();
  }

  private boolean hasVerifiedOrCoveredVenue(GroupTerms group) {
    for (int index = 0; index < group.getLegCount(); index++) {
      if (isVerified(group.getVenue(index)) || verifications.isCovered(group.getVenue(index))) {
        return true;
      }
    }
    return false;
  }

  private List<Integer> listAwaitedVenues() {
    return verifications.listVenues(State.AWAITED);
  }

  private void updateRefusal() {
    List<Integer> venues = listAwaitedVenues();
    awaitedVenueRefusal =
        venues.isEmpty()
            ? null
            : new Refusal(
                ErrorCode.VENUE_UNAVAILABLE,
                describeWait(venues.get(0))
                    + ": an operator must start it, or run `leglock cluster waive %s`"
                        .formatted(NameFormat.VENUE.format(venues.get(0))),
                "VENUE_UNVERIFIED");
  }

  private String describeWait(int venue) {
    return "venue %s has not logged on since the replicas of shard %d restarted, and may know of groups that they lost"
        .formatted(NameFormat.VENUE.format(venue), context.shard());
  }

  private static @Nullable String findEvidence(ShardProgress progress, ShardProgress bound) {
    if (progress.nextSequence() > bound.nextSequence()) {
      return "knows that the shard reached sequence %d, but its replicas were at %d"
          .formatted(progress.nextSequence(), bound.nextSequence());
    }
    return progress.watermark() > bound.watermark()
        ? "knows that sequence %d has an outcome, but the shard's replicas had none"
            .formatted(bound.watermark())
        : null;
  }

  /** A deposed leader is also behind its venues, but cannot commit this command. */
  private void proposeStop(String detail) {
    if (!isStopProposed) {
      isStopProposed = true;
      log.append(new Command.SetStop(new ShardStop(ShardStop.Cause.BEHIND_VENUE, detail)));
    }
  }
}
