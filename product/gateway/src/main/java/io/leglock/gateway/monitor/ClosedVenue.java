package io.leglock.gateway.monitor;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.VenueClosure;
import io.leglock.protocol.group.NameFormat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A venue that takes no new groups, because it is closed or retired.
 *
 * @param name the process name
 * @param opensAt an ISO 8601 time, or null if only an operator opens the venue
 */
public record ClosedVenue(String name, State state, @Nullable String opensAt) {
  /** Whether the venue may be switched off. */
  public enum State {
    /** Some shard still needs it. */
    CLOSING,
    CLOSED
  }

  /** Reads each shard from the most advanced of its {@code replicas}. */
  public static List<ClosedVenue> listVenues(Collection<ShardStatus> replicas, int shardCount) {
    Map<Integer, List<VenueClosure>> closuresByVenue = new TreeMap<>();
    replicas.stream()
        .collect(
            Collectors.toMap(
                ShardStatus::shard,
                replica -> replica,
                BinaryOperator.maxBy(Comparator.comparingLong(ShardStatus::appliedIndex))))
        .values()
        .stream()
        .flatMap(replica -> replica.venueClosures().stream())
        .forEach(
            closure ->
                closuresByVenue
                    .computeIfAbsent(closure.venue(), unused -> new ArrayList<>())
                    .add(closure));
    List<ClosedVenue> venues = new ArrayList<>();
    closuresByVenue.forEach(
        (venue, closures) ->
            venues.add(
                new ClosedVenue(
                    NameFormat.VENUE.format(venue),
                    closures.stream().filter(VenueClosure::isFinished).count() == shardCount
                        ? State.CLOSED
                        : State.CLOSING,
                    closures.get(0).opensAt())));
    return venues;
  }
}
