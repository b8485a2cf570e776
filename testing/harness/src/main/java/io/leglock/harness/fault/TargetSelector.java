package io.leglock.harness.fault;

import io.leglock.harness.scenario.Scenario;
import io.leglock.harness.scenario.TargetRole;
import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.fault.FaultRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Turns roles into process names, and gives each process to one fault at a time. Thread-safe. */
final class TargetSelector {
  private static final List<String> EVERY_PEER =
      List.of(
          TargetRole.ALL_COORDINATORS.name(), TargetRole.ALL_VENUES.name(), FaultRequest.CLIENTS);

  /** The state of one host's processes. Hosts that know the same states draw the same targets. */
  record HostState(Set<String> claimedNames, Map<String, Integer> ledShardCounts) {}

  private final List<String> coordinators;
  private final List<String> venues;
  private final List<String> gateways;
  private final String hotVenue;
  private final String seededCoordinator;
  private final String seededVenue;

  private final Set<String> claimedNames = new HashSet<>();
  private final Set<String> destroyedNames = ConcurrentHashMap.newKeySet();

  /** The names of each waiting claim, in the order of arrival. */
  private final Map<Object, List<String>> waitingClaims = new LinkedHashMap<>();

  TargetSelector(Scenario scenario, SplittableRandom random) {
    coordinators = listNames(NameFormat.COORDINATOR, scenario.cluster().countCoordinators());
    venues = listNames(NameFormat.VENUE, scenario.cluster().venueCount());
    gateways = listNames(NameFormat.GATEWAY, scenario.cluster().gatewayCount());
    hotVenue = scenario.workload().hotVenue();
    seededCoordinator =
        drawElement(coordinators.subList(0, scenario.cluster().nodeCount()), random);
    seededVenue = drawElement(venues, random);
  }

  static <T> T drawElement(List<T> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }

  synchronized Set<String> getClaimedNames() {
    return Set.copyOf(claimedNames);
  }

  List<String> resolveTargets(
      List<String> targets, List<HostState> states, SplittableRandom random) {
    return resolveNames(targets, List.copyOf(destroyedNames), states, random);
  }

  /** Excludes {@code names} from the targets of all later faults. */
  void markDestroyed(List<String> names) {
    destroyedNames.addAll(names);
  }

  Set<String> getDestroyedNames() {
    return Set.copyOf(destroyedNames);
  }

  /** Waits until none of the processes has another fault, or an earlier one that waits. */
  synchronized void claimTargets(List<String> names) throws InterruptedException {
    Object claim = new Object();
    waitingClaims.put(claim, names);
    try {
      while (!Collections.disjoint(claimedNames, names)
          || waitingClaims.entrySet().stream()
              .takeWhile(entry -> !entry.getKey().equals(claim))
              .anyMatch(entry -> !Collections.disjoint(entry.getValue(), names))) {
        wait();
      }
      claimedNames.addAll(names);
    } finally {
      waitingClaims.remove(claim);
    }
  }

  synchronized void releaseTargets(List<String> names) {
    names.forEach(claimedNames::remove);
    notifyAll();
  }

  /** Returns the other side of a partition, which never includes one of {@code targetNames}. */
  List<String> resolvePeers(
      List<String> peers,
      List<String> targetNames,
      List<HostState> states,
      SplittableRandom random) {
    return resolveNames(peers.isEmpty() ? EVERY_PEER : peers, targetNames, states, random);
  }

  private List<String> resolveNames(
      List<String> targets,
      List<String> excluded,
      List<HostState> states,
      SplittableRandom random) {
    Set<String> names = new LinkedHashSet<>(excluded);
    for (String target : targets) {
      TargetRole role = TargetRole.findRole(target);
      names.addAll(role == null ? List.of(target) : resolveRole(role, names, states, random));
    }
    excluded.forEach(names::remove);
    return List.copyOf(names);
  }

  private List<String> resolveRole(
      TargetRole role, Set<String> chosen, List<HostState> states, SplittableRandom random) {
    Set<String> taken = new HashSet<>(chosen);
    states.forEach(state -> taken.addAll(state.claimedNames()));
    return switch (role) {
      case BUSIEST_LEADER -> List.of(drawUnclaimed(listBusiestLeaders(states), taken, random));
      case RANDOM_COORDINATOR -> List.of(drawUnclaimed(coordinators, taken, random));
      case SEEDED_COORDINATOR -> List.of(seededCoordinator);
      case ALL_COORDINATORS -> coordinators;
      case HOT_VENUE -> List.of(hotVenue);
      case RANDOM_VENUE -> List.of(drawUnclaimed(venues, taken, random));
      case SEEDED_VENUE -> List.of(seededVenue);
      case ALL_VENUES -> venues;
      case EVERY_THIRD_VENUE ->
          IntStream.range(0, venues.size() / 3)
              .mapToObj(index -> venues.get(3 * index + 2))
              .toList();
      case RANDOM_GATEWAY ->
          gateways.isEmpty() ? gateways : List.of(drawUnclaimed(gateways, taken, random));
      case ALL_GATEWAYS -> gateways;
    };
  }

  /** Draws from all of {@code names} only if each is claimed or already chosen. */
  private static String drawUnclaimed(
      List<String> names, Set<String> taken, SplittableRandom random) {
    List<String> unclaimed = new ArrayList<>(names);
    unclaimed.removeAll(taken);
    return drawElement(unclaimed.isEmpty() ? names : unclaimed, random);
  }

  private List<String> listBusiestLeaders(List<HostState> states) {
    Map<String, Integer> shardCounts = new HashMap<>();
    states.forEach(state -> shardCounts.putAll(state.ledShardCounts()));
    int maxCount = shardCounts.values().stream().reduce(0, Math::max);
    return coordinators.stream()
        .filter(name -> shardCounts.getOrDefault(name, 0) == maxCount)
        .toList();
  }

  private static List<String> listNames(NameFormat format, int count) {
    return IntStream.range(0, count).mapToObj(format::format).toList();
  }
}
