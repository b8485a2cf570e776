package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.SequenceGaps;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.group.GroupTerms;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.WaiverReply;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.ShardProgress;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a shard that is behind one of its venues. Replicas that were all restored or emptied agree
 * with each other, so after a cold start only the venues can tell. The leader therefore exchanges
 * nothing but logons with a venue until it has verified it. See journal/shard-rollback.md.
 *
 * <p>Any venue may be the only one that knows of a lost ID. So no group begins, and no feed ends,
 * while a venue is <em>awaited</em>: neither verified nor waived by an operator.
 *
 * <p>If another voter has served throughout, the replicas were not all restored. This leader still
 * verifies each venue, but logs no bounds, awaits no venue, and NOT_FOUND does not wait for a dead
 * one.
 */
final class RollbackDetector {
  /** One step of recovery, so that a lock with a dead peer still ends within its bound. */
  private static final long LOGON_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private final ShardContext context;
  private final CommandLog log;
  private final int term;
  private final Runnable verificationListener;
  private final SortedMap<Integer, ShardProgress> boundByVenue;
  private final Set<Integer> venuesWithLoggedBound;
  private final NavigableSet<Integer> awaitedVenues;
  private final Set<Integer> loggedOnVenues = new HashSet<>();

  /**
   * Each venue below this index got a bound at the cold start. Others may have been added since.
   */
  private final int boundedVenueCount;

  private final long coldStartSequence;
  private final long startNs;
  private boolean isAwaitingLogons = true;
  private boolean isStopProposed;
  private boolean hasBegunGroup;
  private boolean hasRemovedBound;

  /** Appends the first command of {@code term}, so {@code log} must be empty. */
  RollbackDetector(
      ShardContext context,
      CommandLog log,
      int term,
      boolean isColdStart,
      Runnable verificationListener) {
    this.context = context;
    this.log = log;
    this.term = term;
    this.verificationListener = verificationListener;
    List<ShardProgress> newBounds = isColdStart ? computeBounds(context) : List.of();
    boundByVenue = context.state().getVenueBounds().mergeBounds(newBounds);
    boundedVenueCount =
        Math.max(
            context.lane().getTopology().catalog().manifest().initialVenueCount(),
            boundByVenue.isEmpty() ? 0 : boundByVenue.lastKey() + 1);
    List<ShardProgress> loggedBounds =
        context.replica().hasContinuousVoter() ? List.of() : newBounds;
    venuesWithLoggedBound = context.state().getVenueBounds().mergeBounds(loggedBounds).keySet();
    coldStartSequence = context.state().getVenueBounds().mergeColdStartSequence(loggedBounds);
    awaitedVenues =
        new TreeSet<>(
            loggedBounds.isEmpty()
                ? context.state().getVenueBounds().listAwaitedVenues()
                : venuesWithLoggedBound);
    startNs = context.lane().getNowNs();
    log.append(new Command.StartTerm(loggedBounds));
  }

  /** No earlier leader's watermark has passed a group of its venue that has no outcome. */
  private static List<ShardProgress> computeBounds(ShardContext context) {
    long nextSequence = context.state().getNextSequence();
    // The log can name a venue that this node's config does not list yet.
    int venueCount =
        context.state().getGroups().listOpenGroups().stream()
            .flatMap(open -> open.getGroup().listVenues().stream())
            .map(venue -> venue + 1)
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
      for (ShardProgress bound : boundByVenue.values()) {
        if (nextSequence - bound.nextSequence() < SequenceGaps.MIN_LENGTH) {
          long count = SequenceGaps.drawLength(context.lane().getRandom());
          log.append(new Command.SkipSequences(count));
          return count;
        }
      }
    }
    return 0;
  }

  Set<Integer> listUnverifiedVenues() {
    Set<Integer> venues = new HashSet<>(boundByVenue.keySet());
    IntStream.range(boundedVenueCount, context.lane().getTopology().catalog().venueCount())
        .filter(venue -> !isVerified(venue))
        .forEach(venues::add);
    return venues;
  }

  /** A venue that the config got after the cold start has no bound, but may know of lost groups. */
  boolean isVerified(int venue) {
    return boundByVenue.isEmpty()
        || (!boundByVenue.containsKey(venue)
            && (venue < boundedVenueCount || loggedOnVenues.contains(venue)));
  }

  /** Returns whether an ID that the shard lacks counts as new, for the legs of {@code group}. */
  boolean canTrustLookup(GroupTerms group) {
    return awaitedVenues.isEmpty() && hasVerifiedVenue(group);
  }

  /** Returns why no group may begin and no feed may end, or null. */
  @Nullable Refusal findAwaitedVenueRefusal() {
    if (awaitedVenues.isEmpty()) {
      return null;
    }
    int venue = awaitedVenues.first();
    return new Refusal(
        ErrorCode.VENUE_UNAVAILABLE,
        describeWait(venue)
            + ": an operator must start it, or run `leglock cluster waive %s`"
                .formatted(NameFormat.VENUE.format(venue)),
        "VENUE_UNVERIFIED");
  }

  /** Logs the waivers of {@code request}, and replies once they are applied. */
  void waiveVenues(Requester requester, WaiverRequest request) {
    if (!log.hasCallbackCapacity()) {
      requester.sendError(ErrorCode.OVERLOADED, "the shard's log is full");
      return;
    }
    List<Integer> venues = awaitedVenues.stream().filter(request.venues()::contains).toList();
    venues.forEach(venue -> log.append(new Command.WaiveVenue(venue)));
    log.runAfterApply(
        () -> {
          venues.forEach(awaitedVenues::remove);
          requester.sendReply(new WaiverReply(request.requestId(), List.copyOf(awaitedVenues)));
        });
  }

  private boolean hasVerifiedVenue(GroupTerms group) {
    return boundByVenue.isEmpty()
        || group.toGroup().listVenues().stream().anyMatch(this::isVerified);
  }

  /** Returns whether a rollback may have lost an outcome of the begun {@code group}. */
  boolean precedesColdStart(LeaderGroupState group) {
    return group.getSequence() < coldStartSequence;
  }

  /** Any venue of an undecided group may have executed it, so each gets time to say so. */
  boolean canAbort(LeaderGroupState group) {
    return isAwaitingLogons
        ? group.listVenues().stream().allMatch(this::isVerified)
        : hasVerifiedVenue(group.getTerms());
  }

  void poll() {
    if (isAwaitingLogons && context.lane().getNowNs() >= startNs + LOGON_WAIT_NS) {
      isAwaitingLogons = false;
      verificationListener.run();
    }
  }

  boolean canReportNotFound() {
    return boundByVenue.isEmpty()
        || (!isAwaitingLogons
            && Collections.disjoint(boundByVenue.keySet(), venuesWithLoggedBound));
  }

  /**
   * Returns whether a venue is verified, or an operator has waived all that are not. A venue that
   * was added after the cold start has no bound, but proves nothing.
   */
  boolean canServeReads() {
    if (hasRemovedBound || (awaitedVenues.isEmpty() && !venuesWithLoggedBound.isEmpty())) {
      return true;
    }
    int initialVenueCount = context.lane().getTopology().catalog().manifest().initialVenueCount();
    return boundByVenue.size() < initialVenueCount || boundByVenue.size() <= boundByVenue.lastKey();
  }

  /** Says why a read must wait. Some venue must be unverified. */
  String describeWait() {
    return describeWait(boundByVenue.firstKey());
  }

  private String describeWait(int venue) {
    return "venue %s has not logged on since the replicas of shard %d restarted, and may know of groups that they lost"
        .formatted(NameFormat.VENUE.format(venue), context.shard());
  }

  /** Returns whether {@code reply} may open or renew this leader's sessions at {@code venue}. */
  boolean checkLogonReply(int venue, LogonReply reply) {
    if (reply.term() < term) {
      // Its progress refers to the groups that an earlier leader listed, which may have closed.
      return false;
    }
    ShardProgress bound = boundByVenue.get(venue);
    long nextSequence = context.state().getNextSequence();
    String evidence =
        findEvidence(
            reply.progress(),
            bound != null ? bound : new ShardProgress(nextSequence, nextSequence));
    if (evidence != null) {
      proposeStop("venue " + NameFormat.VENUE.format(venue) + " " + evidence);
      return false;
    }
    if (!isVerified(venue) && reply.term() > term) {
      // A rollback may have lost terms and no group. The venue fences this term, so try the next.
      context.replica().resignLeadership();
    } else if (!isVerified(venue) && reply.term() == term) {
      if (reply.logonSentNs() < startNs || reply.logonSentNs() > context.lane().getNowNs()) {
        // A lost history had this term too, and its logon listed no undecided group.
        return false;
      }
      loggedOnVenues.add(venue);
      awaitedVenues.remove(venue);
      hasRemovedBound |= boundByVenue.remove(venue) != null;
      log.append(new Command.VerifyVenue(venue));
      verificationListener.run();
    }
    return reply.term() == term;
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
