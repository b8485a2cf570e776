package io.leglock.harness.fault;

import io.leglock.checker.model.Fault;
import io.leglock.checker.remote.HostGroup;
import io.leglock.harness.load.LoadGenerator;
import io.leglock.harness.load.LoadProgress;
import io.leglock.harness.load.RunClock;
import io.leglock.harness.scenario.FaultSpec;
import io.leglock.harness.scenario.FaultSpec.Action;
import io.leglock.harness.scenario.FaultSpec.Direction;
import io.leglock.harness.scenario.FaultSpec.Disk;
import io.leglock.harness.scenario.TargetRole;
import io.leglock.operations.LocalCluster;
import io.leglock.runtime.fault.FaultRequest;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Injects faults into real processes, undoes them, and records when each held. Thread-safe. */
final class FaultInjector {
  /** How much an old disk lacks, unless the scenario copied the disk earlier. */
  private static final long OLD_DISK_AGE_NS = 1_500_000_000L;

  /** SIGSTOP is asynchronous: the time for the threads to leave their file system calls. */
  private static final long STOP_DELAY_NS = 20_000_000L;

  private final LocalCluster cluster;
  private final List<String> localNames;
  private final HostGroup hosts;
  private final LoadGenerator generator;
  private final TargetSelector selector;
  private final RunClock clock;
  private final MarketChanger marketChanger;
  private final PrintStream progress;
  private final Queue<Fault> records = new ConcurrentLinkedQueue<>();
  private final Consumer<String> beforeKill;

  FaultInjector(FaultContext context, TargetSelector selector, MarketChanger marketChanger) {
    this.marketChanger = marketChanger;
    this.selector = selector;
    cluster = context.cluster();
    localNames = context.localNames();
    hosts = context.hosts();
    generator = context.generator();
    clock = context.clock();
    progress = context.progress();
    beforeKill = context.beforeKill();
  }

  /**
   * Runs this host's part of the occurrence {@code key}, which every host runs. Returns when that
   * part has been undone, and each process that it killed is ready again. {@code onStart} runs once
   * the targets are chosen and read, which can take 300 ms.
   */
  void runFault(
      String key, FaultSpec spec, long durationNs, SplittableRandom random, Runnable onStart)
      throws IOException, InterruptedException {
    List<TargetSelector.HostState> states =
        hosts.shareValues(key + "/state", readHostState(spec), TargetSelector.HostState.class);
    List<String> allTargets = selector.resolveTargets(spec.target(), states, random);
    List<String> peers =
        spec.action().hasPeers()
            ? selector.resolvePeers(spec.peers(), allTargets, states, random)
            : List.of();
    // Draws that only some hosts make must not advance the generator that all share.
    SplittableRandom localRandom = random.split();
    List<String> targets = allTargets.stream().filter(localNames::contains).toList();
    selector.claimTargets(targets);
    try {
      for (String name : targets) {
        if (spec.disk() == Disk.OLD && !DiskDamage.hasCopy(cluster.getDataDirectory(name))) {
          runResolved(
              new ResolvedFault(Action.COPY_DISK, spec, List.of(name), List.of(), 0), localRandom);
          sleepFor(OLD_DISK_AGE_NS);
        }
      }
      if (spec.action().restartsTarget()) {
        targets.forEach(beforeKill);
      }
      onStart.run();
      boolean hasLocalPart =
          switch (spec.action()) {
            case RETRY_STORM -> generator.isStarted();
            case CHANGE_MARKETS -> localNames.contains("C0");
            default -> !targets.isEmpty();
          };
      if (hasLocalPart) {
        runResolved(
            new ResolvedFault(spec.action(), spec, targets, peers, durationNs), localRandom);
      }
    } finally {
      selector.releaseTargets(targets);
    }
  }

  List<Fault> listRecords() {
    return records.stream().sorted(Comparator.comparingLong(Fault::startMicros)).toList();
  }

  /**
   * Returns null if no process of this host has a fault or leads a shard that matters to {@code
   * spec}.
   */
  private TargetSelector.@Nullable HostState readHostState(FaultSpec spec) {
    Map<String, Integer> ledShardCounts = new HashMap<>();
    if (Stream.concat(spec.target().stream(), spec.peers().stream())
        .anyMatch(name -> TargetRole.findRole(name) == TargetRole.BUSIEST_LEADER)) {
      ShardLeaders.fetchLocalLeaders(cluster, localNames)
          .forEach((shard, leader) -> ledShardCounts.merge(leader, 1, Integer::sum));
    }
    Set<String> claimedNames = selector.getClaimedNames();
    return claimedNames.isEmpty() && ledShardCounts.isEmpty()
        ? null
        : new TargetSelector.HostState(claimedNames, ledShardCounts);
  }

  private void runResolved(ResolvedFault fault, SplittableRandom random)
      throws IOException, InterruptedException {
    printProgress(fault.formatDescription());
    long startMicros = clock.getHostMicros();
    applyFault(fault, random);
    long activeMicros = clock.getHostMicros();
    long healMicros = Fault.NEVER;
    long endMicros = Fault.NEVER;
    try {
      sleepFor(fault.durationNs());
      damageDisks(fault, random);
      healMicros = clock.getHostMicros();
      undoFault(fault);
      endMicros = clock.getHostMicros();
    } finally {
      records.add(fault.toRecord(startMicros, activeMicros, healMicros, endMicros));
    }
  }

  private void applyFault(ResolvedFault fault, SplittableRandom random)
      throws IOException, InterruptedException {
    FaultSpec spec = fault.spec();
    switch (fault.action()) {
      case KILL -> cluster.killAll(fault.targets());
      case STOP -> cluster.stopAll(fault.targets());
      case PAUSE -> cluster.pauseAll(fault.targets());
      case PARTITION ->
          sendRequest(
              fault,
              FaultRequest.blockLinks(
                  spec.direction() == Direction.INBOUND ? List.of() : fault.peers(),
                  spec.direction() == Direction.OUTBOUND ? List.of() : fault.peers()));
      case SLOW_NETWORK ->
          sendRequest(fault, FaultRequest.delayLinks(fault.peers(), spec.networkDelayMs()));
      case SLOW_DISK -> sendRequest(fault, FaultRequest.delayFsync(spec.fsyncDelayMs()));
      case FULL_DISK -> sendRequest(fault, FaultRequest.fillDisk(true));
      case VENUE_SETTINGS -> sendRequest(fault, FaultRequest.changeVenueSettings(spec.settings()));
      case CLOCK_STEP -> sendRequest(fault, FaultRequest.stepClock(spec.stepMs()));
      case RETRY_STORM -> generator.beginRetryStorm(spec.groupCount(), spec.repeatCount());
      case CHANGE_MARKETS -> marketChanger.changeMarkets(random);
      case COPY_DISK -> {
        fault.targets().forEach(cluster::pause);
        sleepFor(STOP_DELAY_NS);
        for (String name : fault.targets()) {
          DiskDamage.saveCopy(cluster.getDataDirectory(name));
        }
      }
    }
  }

  private void undoFault(ResolvedFault fault) throws IOException {
    switch (fault.action()) {
      case KILL, STOP -> restartTargets(fault);
      case PAUSE, COPY_DISK -> fault.targets().forEach(cluster::resume);
      case PARTITION -> sendRequest(fault, FaultRequest.blockLinks(List.of(), List.of()));
      case SLOW_NETWORK -> sendRequest(fault, FaultRequest.delayLinks(List.of(), 0));
      case SLOW_DISK -> sendRequest(fault, FaultRequest.delayFsync(0));
      case FULL_DISK -> sendRequest(fault, FaultRequest.fillDisk(false));
      case VENUE_SETTINGS -> sendRequest(fault, FaultRequest.changeVenueSettings(Map.of()));
      case CLOCK_STEP, RETRY_STORM, CHANGE_MARKETS -> {}
    }
  }

  private void damageDisks(ResolvedFault fault, SplittableRandom random) throws IOException {
    Disk disk = fault.action().restartsTarget() ? fault.spec().disk() : Disk.INTACT;
    for (String name : fault.targets()) {
      Path directory = cluster.getDataDirectory(name);
      if (disk != Disk.INTACT) {
        DiskDamage.keepLedger(directory);
      }
      switch (disk) {
        case INTACT -> {}
        case OLD -> DiskDamage.restoreCopy(directory);
        case EMPTY -> cluster.killAndEraseDisk(name);
        case CORRUPT ->
            printProgress("corrupted " + name + "/" + DiskDamage.corruptLog(directory, random));
      }
    }
  }

  private void restartTargets(ResolvedFault fault) {
    fault.targets().forEach(cluster::start);
    cluster.awaitReady(fault.targets());
    printProgress("ready again: " + ResolvedFault.formatNames(fault.targets()));
  }

  private void sendRequest(ResolvedFault fault, FaultRequest request) throws IOException {
    for (String name : fault.targets()) {
      cluster.getAdminClient().injectFault(name, request);
    }
  }

  private void sleepFor(long durationNs) throws InterruptedException {
    clock.sleepUntil(clock.getOffsetNs() + durationNs);
  }

  private void printProgress(String text) {
    progress.println(LoadProgress.formatOffset(clock.getOffsetNs()) + text);
  }
}
