package io.leglock.checker.fault;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.model.VenueLock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Computes from the recorded faults by when a venue had to end a lock. It is thread-safe. */
public final class LockDeadlines {
  /** The time that P3 allows after the TTL, and after contact is regained. */
  public static final long RECOVERY_MICROS = 2_000_000;

  private final AuditSettings settings;
  private final long toleranceMicros;
  private final List<FaultInterval> intervals;
  private final Map<String, List<Fault>> restartsByName = new HashMap<>();
  private final Map<List<String>, ShardContact> contactsByReplicas = new ConcurrentHashMap<>();

  public LockDeadlines(AuditSettings settings) {
    this.settings = settings;
    this.toleranceMicros = settings.clockToleranceMs() * 1000L;
    this.intervals =
        FaultInterval.divideTime(
            settings.faults(),
            fault -> fault.startMicros() - toleranceMicros,
            fault -> settings.computeExcusedEndMicros(fault) + toleranceMicros);
    for (Fault fault : settings.faults()) {
      if (fault.kind().restartsProcess()) {
        fault
            .targets()
            .forEach(
                name ->
                    restartsByName.computeIfAbsent(name, unused -> new ArrayList<>()).add(fault));
      }
    }
  }

  /**
   * Returns the deadline that holds without any fault. {@link VenueEvent} describes {@code ttlMs}.
   */
  public long computeNormalDeadline(long firstReservedMicros, int venue, int ttlMs) {
    return firstReservedMicros
        + settings.resolveTtlMicros(venue, ttlMs)
        + RECOVERY_MICROS
        + toleranceMicros;
  }

  /**
   * Returns the end of the first {@link #RECOVERY_MICROS} after the TTL throughout which the venue
   * of {@code lock} was able to finish, or {@link Fault#NEVER}.
   */
  public long computeExtendedDeadline(
      GroupRecords group, List<OrderLeg> legs, VenueLock lock, long firstReservedMicros) {
    long contactMicros =
        firstReservedMicros + settings.resolveTtlMicros(lock.venue(), lock.ttlMs());
    // An old disk may have lost the lock's first final event, so nothing before it counts.
    for (Fault fault : listRestarts(lock.venue())) {
      if (fault.kind() == Fault.Kind.DISK_LOSS
          && overlapsInterval(fault, lock.startMicros(), lock.endMicros())) {
        contactMicros = Math.max(contactMicros, settings.computeExcusedEndMicros(fault));
      }
    }
    for (int index = 0;
        index < intervals.size()
            && intervals.get(index).startMicros() < contactMicros + RECOVERY_MICROS;
        index++) {
      long endMicros = intervals.get(index).endMicros();
      if (endMicros > contactMicros) {
        long ableMicros = findAbleMicros(group, legs, lock.venue(), firstReservedMicros, index);
        if (ableMicros > intervals.get(index).startMicros()) {
          contactMicros = Math.max(contactMicros, Math.min(ableMicros, endMicros));
        }
      }
    }
    return Math.min(Fault.NEVER, contactMicros + RECOVERY_MICROS + toleranceMicros);
  }

  /** Returns whether {@code venue} lost its disk before {@code micros}. */
  public boolean hasLostDisk(int venue, long micros) {
    return listRestarts(venue).stream()
        .anyMatch(
            fault -> fault.kind() == Fault.Kind.DISK_LOSS && overlapsInterval(fault, 0, micros));
  }

  /**
   * Returns from when the connections of one interval let {@code venue} finish: 0 means throughout.
   */
  private long findAbleMicros(
      GroupRecords group,
      List<OrderLeg> legs,
      int venue,
      long firstReservedMicros,
      int intervalIndex) {
    FaultInterval interval = intervals.get(intervalIndex);
    String name = Names.formatVenue(venue);
    IntPredicate isReachable = peer -> interval.areConnected(name, Names.formatVenue(peer));
    IntPredicate hasRestarted =
        peer ->
            listRestarts(peer).stream()
                .anyMatch(
                    fault -> overlapsInterval(fault, firstReservedMicros, interval.startMicros()));
    IntPredicate canVote = isReachable.and(hasRestarted.negate());
    boolean reachesShard = isShardReachable(group.findShard(), name, intervalIndex);
    if (!interval.isRunning(name) || (hasRestarted.test(venue) && !reachesShard)) {
      return Fault.NEVER;
    }
    int[] venues = legs.stream().mapToInt(OrderLeg::venue).toArray();
    boolean hasQuorum;
    if (IntStream.of(venues).distinct().count() == 1) {
      boolean hasWitness = settings.hasWitnesses() || venue > 0;
      boolean reachesWitness = hasWitness && isReachable.test(venue == 0 ? 1 : venue - 1);
      boolean needsWitness = hasWitness && hasRestarted.test(venue);
      hasQuorum = reachesWitness || (reachesShard && !needsWitness);
    } else if (reachesShard) {
      hasQuorum =
          IntStream.of(venues).anyMatch(canVote) || IntStream.of(venues).allMatch(isReachable);
    } else {
      hasQuorum = IntStream.of(venues).allMatch(canVote);
    }
    if (hasQuorum) {
      return 0;
    }
    Request outcome = group.findFirstOutcome();
    int shard = group.findShard();
    if (outcome != null
        && shard >= 0
        && !reachesShard
        && getContact(settings.shardReplicas().get(shard))
            .reachesOutcome(name, intervalIndex, firstReservedMicros, outcome.answeredMicros())) {
      return 0;
    }
    long knownMicros = reachesShard && outcome != null ? outcome.answeredMicros() : Fault.NEVER;
    for (VenueEvent event : group.events()) {
      if (event.type().endsLock() && event.venue() != venue && isReachable.test(event.venue())) {
        knownMicros = Math.min(knownMicros, event.hostMicros());
      }
    }
    return knownMicros;
  }

  /** An unknown shard is proved unreachable only if every shard is. */
  private boolean isShardReachable(int shard, String venue, int intervalIndex) {
    List<List<String>> shards = settings.shardReplicas();
    return shards.isEmpty()
        || (shard < 0 ? shards : List.of(shards.get(shard)))
            .stream()
                .map(this::getContact)
                .anyMatch(contact -> contact.isReachable(venue, intervalIndex));
  }

  private ShardContact getContact(List<String> replicas) {
    return contactsByReplicas.computeIfAbsent(
        replicas, unused -> new ShardContact(intervals, replicas));
  }

  private List<Fault> listRestarts(int venue) {
    return restartsByName.getOrDefault(Names.formatVenue(venue), List.of());
  }

  private boolean overlapsInterval(Fault fault, long startMicros, long endMicros) {
    return fault.startMicros() - toleranceMicros <= endMicros
        && startMicros <= fault.healMicros() + toleranceMicros;
  }
}
