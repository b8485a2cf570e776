package io.leglock.coordinator.session;

import io.leglock.coordinator.ShardContext;
import io.leglock.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A shard leader's links to all venues, and their heartbeat. */
public final class VenueLinks {
  private static final long MIN_HEARTBEAT_INTERVAL_MS = 50;
  private static final int HEARTBEATS_PER_IDLE_LOGON = 10;
  private static final int MAX_SMALL_FAN_OUT = 50;

  /** In a large cluster, no shard sends and no venue receives more than 250 logons a second. */
  private static final int INTERVAL_MS_PER_PEER = 4;

  private static final int SURVEY_GAP_MS_PER_PEER = 100;

  private final ShardContext context;
  private final int term;
  private final long leadershipId;
  private final long firstSequence;
  private final Supplier<Set<Integer>> unverifiedVenues;
  private final List<VenueLink> links = new ArrayList<>();
  private final long heartbeatIntervalNs;
  private final long minSurveyGapNs;
  private long nextHeartbeatNs;
  private long nextProbeNs;
  private long heartbeatCount;

  public VenueLinks(ShardContext context, int term, Supplier<Set<Integer>> unverifiedVenues) {
    this.unverifiedVenues = unverifiedVenues;
    this.context = context;
    Topology topology = context.lane().getTopology();
    this.term = term;
    this.firstSequence = context.state().getNextSequence();
    this.leadershipId = context.lane().getRandom().nextLong(Long.MAX_VALUE);
    addLinks(topology.catalog().venueCount());
    long fanOut = Math.max(links.size(), topology.shards().size());
    this.heartbeatIntervalNs =
        TimeUnit.MILLISECONDS.toNanos(
            fanOut <= MAX_SMALL_FAN_OUT
                ? MIN_HEARTBEAT_INTERVAL_MS
                : fanOut * INTERVAL_MS_PER_PEER);
    this.minSurveyGapNs =
        TimeUnit.MILLISECONDS.toNanos(
            Math.max(0, fanOut - MAX_SMALL_FAN_OUT) * SURVEY_GAP_MS_PER_PEER);
  }

  /**
   * Returns the least time between path surveys that no handover waits for. In each, every replica
   * dials and probes every venue, and in a large cluster some venue is always late.
   */
  public long getMinSurveyGapNs() {
    return minSurveyGapNs;
  }

  /** Returns the longest vote timeout of {@code venues}, which follows the TTL that each grants. */
  public long getMaxVoteTimeoutNs(List<Integer> venues) {
    return venues.stream()
        .filter(venue -> venue < links.size())
        .mapToLong(venue -> links.get(venue).getLease().getVoteTimeoutNs())
        .max()
        .orElse(0);
  }

  public String formatVenue(int venue) {
    return context.lane().getPolicy().markets().formatVenue(venue);
  }

  public @Nullable VenueLink findLink(int venue) {
    return venue < links.size() ? links.get(venue) : null;
  }

  /** An inherited group can name a venue that this node's config does not list yet. */
  public VenueLink getLink(int venue) {
    addLinks(venue + 1);
    return links.get(venue);
  }

  private void addLinks(int venueCount) {
    while (links.size() < venueCount) {
      links.add(new VenueLink(context.lane(), context.shard(), term, links.size()));
    }
  }

  /**
   * Sends what is due, and returns the time of the next heartbeat.
   *
   * @param openGroupSource adds every open group to the watermarks of a heartbeat
   */
  public long poll(long logDelayNs, Consumer<Watermarks> openGroupSource) {
    long nowNs = context.lane().getNowNs();
    boolean hasDueProbe = false;
    addLinks(context.lane().getTopology().catalog().venueCount());
    for (VenueLink link : links) {
      link.poll(logDelayNs);
      hasDueProbe |= link.isProbeDue();
    }
    if (nowNs >= nextHeartbeatNs) {
      // Aligned, so that the logons of a lane's shards share their writes.
      nextHeartbeatNs = (nowNs / heartbeatIntervalNs + 1) * heartbeatIntervalNs;
      boolean includeIdleLinks = heartbeatCount++ % HEARTBEATS_PER_IDLE_LOGON == 0;
      sendLogons(openGroupSource, link -> includeIdleLinks || !link.isIdle() || link.needsProbe());
    } else if (hasDueProbe && nowNs >= nextProbeNs) {
      sendLogons(openGroupSource, VenueLink::isProbeDue);
    }
    return nextHeartbeatNs;
  }

  /** Call it when the leadership ends. */
  public void resetGauges() {
    links.forEach(link -> link.reportUnreachable(false));
    links.forEach(link -> link.getLease().resetGauges());
  }

  private void sendLogons(Consumer<Watermarks> openGroupSource, Predicate<VenueLink> filter) {
    nextProbeNs =
        context.lane().getNowNs() + TimeUnit.MILLISECONDS.toNanos(MIN_HEARTBEAT_INTERVAL_MS);
    Watermarks watermarks = new Watermarks(links.size(), context.state().getNextSequence());
    openGroupSource.accept(watermarks);
    unverifiedVenues.get().forEach(watermarks::withholdWatermark);
    // Until its verification is applied, the next leader would compare a venue with its bound.
    context.state().getVerifications().listVenues().forEach(watermarks::withholdWatermark);
    List<Integer> replicaNodes = context.replica().getStatus().votingNodes();
    for (VenueLink link : links) {
      if (filter.test(link)) {
        link.sendLogon(
            watermarks, replicaNodes, leadershipId, firstSequence, context.state().getHistory());
      }
    }
  }
}
