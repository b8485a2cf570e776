package io.leglock.coordinator.path;

import io.leglock.consensus.HoldTimer;
import io.leglock.coordinator.LaneContext;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.path.PathEcho;
import io.leglock.protocol.message.path.PathProbe;
import io.leglock.protocol.message.path.PathQuery;
import io.leglock.protocol.message.path.PathReport;
import io.leglock.protocol.message.path.RoundTrips;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Measures one replica's round trips during a survey. It sends nothing between surveys. */
final class PathProber {
  private static final long MAX_ROUND_TRIP_NS = TimeUnit.SECONDS.toNanos(10);

  /** Runs after this replica has given up the leadership because of its paths. */
  final HoldTimer holdTimer = new HoldTimer();

  final FailedVenuePaths failedPaths;
  private final int shard;
  private final LaneContext lane;
  private final Map<Address, RoundTrips> roundTripsByTarget = new LinkedHashMap<>();
  private final Map<Integer, PathReport> reportsByNode = new HashMap<>();
  private long surveyId;
  private long surveyStartNs = Long.MAX_VALUE;

  PathProber(int shard, LaneContext lane) {
    this.shard = shard;
    this.lane = lane;
    failedPaths = new FailedVenuePaths(shard, lane);
  }

  /** Sends one round of probes, and returns the results of the earlier ones. */
  PathReport answerQuery(PathQuery query) {
    if (query.surveyId() != surveyId) {
      surveyId = query.surveyId();
      surveyStartNs = lane.getNowNs();
      roundTripsByTarget.clear();
      reportsByNode.clear();
    }
    PathProbe probe = new PathProbe(shard, lane.getNowNs());
    for (int venue = 0; venue < getVenueCount(); venue++) {
      Address address = Address.ofVenue(venue);
      if (query.timedVenues().contains(venue) || !roundTripsByTarget.containsKey(address)) {
        lane.getNetwork().send(address, probe);
      }
    }
    sendToPeers(probe);
    lane.getPaths().listGateways().forEach(gateway -> lane.getNetwork().send(gateway, probe));
    return createReport();
  }

  void sendToPeers(ShardMessage message) {
    for (int node : lane.getTopology().shards().get(shard).nodes()) {
      if (node != lane.getNode()) {
        lane.sendToReplica(node, message);
      }
    }
  }

  void onEcho(Address sender, PathEcho echo) {
    if (sender.role() == Address.Role.VENUE) {
      failedPaths.setFailed(sender.index(), false);
    }
    long roundTripNs = lane.getNowNs() - echo.sentNs();
    if (echo.sentNs() >= surveyStartNs && roundTripNs >= 0 && roundTripNs < MAX_ROUND_TRIP_NS) {
      int micros = (int) TimeUnit.NANOSECONDS.toMicros(roundTripNs);
      roundTripsByTarget.put(sender, getRoundTrips(sender).withSample(micros));
    }
  }

  void onReport(int node, PathReport report) {
    if (report.surveyId() == surveyId) {
      reportsByNode.put(node, report);
    }
  }

  Map<Integer, PathReport> getPeerReports() {
    return reportsByNode;
  }

  PathReport createReport() {
    List<Integer> venues = IntStream.range(0, getVenueCount()).boxed().toList();
    return new PathReport(
        shard,
        surveyId,
        holdTimer.isHolding(lane.getNowNs()),
        venues.stream().map(Address::ofVenue).map(this::getRoundTrips).toList(),
        venues.stream().filter(lane.getPaths()::isReconnecting).toList(),
        listRoundTrips(Address.Role.COORDINATOR),
        listRoundTrips(Address.Role.CLIENT));
  }

  private RoundTrips getRoundTrips(Address target) {
    return roundTripsByTarget.getOrDefault(target, RoundTrips.NONE);
  }

  private List<RoundTrips> listRoundTrips(Address.Role role) {
    return roundTripsByTarget.keySet().stream()
        .filter(target -> target.role() == role)
        .map(this::getRoundTrips)
        .toList();
  }

  private int getVenueCount() {
    return lane.getTopology().catalog().venueCount();
  }
}
