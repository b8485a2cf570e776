package io.leglock.simulation.fault;

import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;
import static io.leglock.simulation.runtime.Scheduler.SECOND_NS;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.VenueClosure;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.CoordinatorProcess;
import io.leglock.simulation.cluster.VenueProcess;
import io.leglock.simulation.cluster.Workload;
import io.leglock.simulation.invariant.LedgerInvariants;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.Violation;
import io.leglock.simulation.runtime.Violation.Invariant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Heals part or all of a cluster and requires progress, which no safety check does. */
public final class LivenessChecks {
  private static final long RECOVERY_TIMEOUT_NS = 10 * SECOND_NS;
  private static final long SCRUB_INTERVAL_NS = 10 * SECOND_NS;
  private static final long RETRY_INTERVAL_NS = 50 * MILLISECOND_NS;

  private final Cluster cluster;
  private final Workload workload;
  private final Faults faults;
  private final RunContext context;
  private final LedgerInvariants ledgers;

  public LivenessChecks(Cluster cluster, Workload workload, Faults faults) {
    this.cluster = cluster;
    this.workload = workload;
    this.faults = faults;
    context = cluster.getContext();
    ledgers = cluster.getLedgerInvariants();
  }

  /** The venues reach each other, and no coordinator. */
  public void checkPeersOnly() {
    if (cluster.getVenues().size() == 1) {
      // A venue with no witness needs its shard.
      return;
    }
    faults.healCluster();
    if (context.random().nextBoolean()) {
      cluster.getCoordinators().forEach(faults::crashNode);
    } else {
      faults.cutLinks(cluster.getCoordinators(), cluster.getVenues());
    }
    if (context.random().nextBoolean(0.75)) {
      awaitTermination("peers_only", ledgers::findOpenLockWithoutRestart);
    } else {
      // A ballot then takes longer than the first backoffs, so proposers can preempt each other.
      long syncDelayNs = context.random().nextLong(20 * MILLISECOND_NS, 150 * MILLISECOND_NS);
      context.trace().recordEvent("each sync of a venue takes " + syncDelayNs + " ns more");
      cluster.getVenues().forEach(venue -> venue.setSyncDelay(syncDelayNs));
      awaitRecovery(ledgers::findOpenLockWithoutRestart);
    }
  }

  /** Each venue reaches a majority of every shard, perhaps without its leader, and no peer. */
  public void checkShardOnly() {
    SeededRandom random = context.random();
    faults.healCluster();
    faults.cutLinks(cluster.getVenues(), cluster.getVenues());
    Runnable reconnection = faults.cutLinks(cluster.getCoordinators(), cluster.getVenues());
    awaitRecovery(cluster::findUnreadyShard);
    reconnection.run();
    List<Integer> runningVenues = new ArrayList<>();
    for (VenueProcess venue : cluster.getVenues()) {
      if (random.nextBoolean(0.2)) {
        faults.crashNode(venue);
      } else {
        runningVenues.add(venue.getIndex());
        int unreachableCount = random.nextInt(cluster.getShape().replicaCount() / 2 + 1);
        faults.cutLinks(
            List.of(venue), random.pickElements(cluster.getCoordinators(), unreachableCount));
      }
    }
    awaitTermination("shard_only", () -> ledgers.findOpenLockWithShardQuorum(runningVenues));
  }

  /** Heals everything, and waits until every node reports that it is ready. */
  public void awaitReadyCluster() {
    faults.healCluster();
    // A node's status is up to one maintenance interval old.
    context.scheduler().runFor(RETRY_INTERVAL_NS);
    awaitRecovery(cluster::findUnreadyShard);
    cluster.getVenues().forEach(venue -> awaitRecovery(venue::findWaitReason));
  }

  /** With everything healed, new groups commit, every group finishes and no outcome is lost. */
  public void checkFullRecovery() {
    awaitReadyCluster();
    List<Integer> shards = cluster.getShape().listShards();
    awaitNewCommits(shards);
    List<Integer> venues = cluster.getVenues().stream().map(VenueProcess::getIndex).toList();
    awaitTermination("healed", () -> ledgers.findOpenLock(venues));
    awaitReadableOutcomes(shards);
    awaitRecovery(cluster.getHistory()::findUnfinishedGroup);
    awaitRecovery(cluster::findLaggingStream);
    shards.forEach(shard -> awaitRecovery(() -> findShortArchive(shard)));
    shards.forEach(shard -> awaitScrub(() -> findUnrepairedReplica(shard)));
  }

  /** With everything healed, each shard has every outcome and serves, or is damaged and stopped. */
  void checkStopOrRecovery(List<Integer> damagedShards) {
    faults.healCluster();
    context.scheduler().runFor(RETRY_INTERVAL_NS);
    Predicate<Integer> isStopped =
        shard -> damagedShards.contains(shard) && cluster.isShardStopped(shard);
    List<Integer> servingShards = new ArrayList<>();
    for (int shard : cluster.getShape().listShards()) {
      awaitScrub(() -> isStopped.test(shard) ? Optional.empty() : findUnrepairedReplica(shard));
      if (!isStopped.test(shard)) {
        servingShards.add(shard);
      }
      if (damagedShards.contains(shard)) {
        context.metrics().countEvent(isStopped.test(shard) ? "loss_stopped" : "loss_repaired");
      }
    }
    awaitNewCommits(servingShards);
    awaitReadableOutcomes(servingShards);
  }

  /** Commits a group with a leg at every venue on each of {@code shards}. */
  void awaitNewCommits(List<Integer> shards) {
    awaitNewCommits(shards, cluster.getVenues());
  }

  /** Closes the other venues, and waits until no shard needs them. */
  void awaitOpenVenues(List<VenueProcess> openVenues) {
    cluster.setOpenVenues(openVenues);
    List<VenueClosure> expected =
        cluster.getVenues().stream()
            .filter(venue -> !openVenues.contains(venue))
            .map(venue -> new VenueClosure(venue.getIndex(), true, null))
            .toList();
    awaitReplicas(status -> status.venueClosures().equals(expected));
  }

  /** Waits until nothing waits for a venue. */
  void awaitVerifiedShards() {
    awaitReplicas(status -> status.waitReason() == null && status.unverifiedVenues().isEmpty());
  }

  void awaitFinishedGroups() {
    awaitRecovery(cluster.getHistory()::findUnfinishedGroup);
    awaitRecovery(
        () ->
            ledgers.findOpenLock(
                cluster.getVenues().stream().map(VenueProcess::getIndex).toList()));
  }

  private void awaitReplicas(Predicate<ShardStatus> condition) {
    for (int shard : cluster.getShape().listShards()) {
      for (CoordinatorProcess replica : cluster.listReplicas(shard)) {
        awaitRecovery(
            () ->
                replica.findStatus(shard).filter(condition).isPresent()
                    ? Optional.empty()
                    : Optional.of(replica + " reports " + replica.findStatus(shard)));
      }
    }
  }

  void awaitNewCommits(List<Integer> shards, List<VenueProcess> venues) {
    awaitResults(
        "no new group commits on shard ",
        shards,
        (shard, callback) -> workload.submitToVenues(shard, venues, callback),
        result -> result.status() == GroupStatus.COMMITTED);
  }

  void awaitRecovery(Supplier<Optional<String>> problemFinder) {
    awaitNoProblem(Invariant.RECOVERY, RECOVERY_TIMEOUT_NS, problemFinder);
  }

  private void awaitScrub(Supplier<Optional<String>> problemFinder) {
    awaitNoProblem(Invariant.RECOVERY, SCRUB_INTERVAL_NS + RECOVERY_TIMEOUT_NS, problemFinder);
  }

  private void awaitReadableOutcomes(List<Integer> shards) {
    int shardCount = cluster.getShape().shardCount();
    awaitResults(
        "no outcome is readable for ",
        workload.listBegunIds().stream()
            .filter(id -> shards.contains(id.computeShard(shardCount)))
            .toList(),
        workload::readStatus,
        cluster.getClientInvariants()::isOutcomeOrPermittedDrop);
  }

  private Optional<String> findUnrepairedReplica(int shard) {
    return cluster
        .findUnreadyReplica(shard)
        .or(() -> findShortArchive(shard))
        .or(() -> cluster.findDamagedGroupFile(shard));
  }

  private Optional<String> findShortArchive(int shard) {
    return cluster.listReplicas(shard).stream()
        .filter(
            replica ->
                replica.getArchiveSize(shard) < cluster.getHistory().getArchive(shard).getSize())
        .findFirst()
        .map(replica -> replica + " lacks outcomes of shard " + shard);
  }

  /** Repeats the request for each of {@code keys} until it has an expected result. */
  private <K> void awaitResults(
      String problem,
      List<K> keys,
      BiConsumer<K, Consumer<GroupResult>> requester,
      Predicate<GroupResult> isExpected) {
    Set<K> pendingKeys = new LinkedHashSet<>(keys);
    keys.forEach(
        key ->
            retryRequest(
                callback -> requester.accept(key, callback),
                isExpected,
                () -> pendingKeys.remove(key)));
    awaitRecovery(() -> pendingKeys.stream().findFirst().map(key -> problem + key));
  }

  private void retryRequest(
      Consumer<Consumer<GroupResult>> request,
      Predicate<GroupResult> isExpected,
      Runnable onSuccess) {
    request.accept(
        result -> {
          if (isExpected.test(result)) {
            onSuccess.run();
          } else {
            context
                .scheduler()
                .scheduleAfter(
                    RETRY_INTERVAL_NS, () -> retryRequest(request, isExpected, onSuccess));
          }
        });
  }

  private void awaitTermination(String connectivity, Supplier<Optional<String>> lockFinder) {
    context.trace().recordEvent("require termination: " + connectivity);
    if (lockFinder.get().isPresent()) {
      context.metrics().countEvent("termination_" + connectivity);
    }
    long timeoutNs = cluster.getShape().lockTtlMs() * MILLISECOND_NS + 2 * SECOND_NS;
    awaitNoProblem(
        Invariant.TERMINATION,
        timeoutNs,
        () -> lockFinder.get().map(lock -> connectivity + ", open lock of " + lock));
  }

  private void awaitNoProblem(
      Invariant invariant, long timeoutNs, Supplier<Optional<String>> problemFinder) {
    if (!context.scheduler().runUntil(() -> problemFinder.get().isEmpty(), timeoutNs)) {
      throw new Violation(
          invariant,
          "after " + timeoutNs / MILLISECOND_NS + " ms, " + problemFinder.get().orElseThrow());
    }
  }
}
