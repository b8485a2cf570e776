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
import io.leglock.operations.ClusterOperator;
import io.leglock.operations.Installation;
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

  /** A finalization waits for the faults of these processes. */
  private static final List<String> SERVING_ROLES =
      List.of(TargetRole.ALL_COORDINATORS.name(), TargetRole.ALL_GATEWAYS.name());

  private final LocalCluster cluster;
  private final Installation nextInstallation;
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
    nextInstallation = context.nextInstallation();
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
    List<String> allTargets =
        selector.resolveTargets(
            spec.action() == Action.FINALIZE_UPGRADE ? SERVING_ROLES : spec.target(),
            states,
            random);
    if (spec.action() == Action.DESTROY) {
      selector.markDestroyed(allTargets);
    }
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
      if (spec.action().changesRelease()) {
        changeRelease(key, spec, allTargets, localRandom);
        return;
      }
      if (spec.action() == Action.FINALIZE_UPGRADE) {
        // The previous release rejects the config that this host's processes share from now on.
        localNames.forEach(name -> cluster.setInstallation(name, nextInstallation));
        hosts.awaitHosts(key + "/upgraded");
      }
      boolean hasLocalPart =
          switch (spec.action()) {
            case RETRY_STORM -> generator.isStarted();
            case CHANGE_MARKETS, FINALIZE_UPGRADE -> isOperatorHost();
            default -> !targets.isEmpty();
          };
      if (hasLocalPart && spec.action() == Action.DESTROY) {
        destroyNodes(spec, targets, allTargets.size() == 1);
      } else if (hasLocalPart) {
        runResolved(
            new ResolvedFault(spec.action(), spec, targets, peers, durationNs), localRandom);
      }
      if (spec.action() == Action.FINALIZE_UPGRADE) {
        hosts.awaitHosts(key + "/finalized");
      }
    } finally {
      selector.releaseTargets(targets);
    }
  }

  /** Gives the targets of {@code spec} a schedule that closes them at its {@code atSeconds}. */
  void scheduleClosure(FaultSpec spec, long durationNs, SplittableRandom random) {
    List<String> targets = selector.resolveTargets(spec.target(), List.of(), random);
    if (isOperatorHost()) {
      ResolvedFault fault = new ResolvedFault(Action.CLOSE, spec, targets, List.of(), durationNs);
      long startMicros = clock.originMicros() + RunClock.toNanos(spec.atSeconds()) / 1_000;
      records.add(VenueClosure.scheduleClosure(cluster.getDirectory(), fault, startMicros));
      printProgress("scheduled at " + spec.atSeconds() + " s: " + fault.formatDescription());
    }
  }

  Set<String> getDestroyedNames() {
    return selector.getDestroyedNames();
  }

  private boolean isOperatorHost() {
    return localNames.contains("C0");
  }

  /** Restarts {@code names} one at a time across all hosts, as {@code cluster restart} does. */
  private void changeRelease(
      String key, FaultSpec spec, List<String> names, SplittableRandom random)
      throws IOException, InterruptedException {
    ClusterOperator operator =
        new ClusterOperator(
            cluster.getDirectory(), LocalCluster.READY_TIMEOUT, this::printProgress);
    for (String name : names) {
      hosts.awaitHosts(key + "/" + name);
      if (localNames.contains(name)) {
        operator.awaitHealthyShards();
        beforeKill.accept(name);
        cluster.setInstallation(
            name, spec.action() == Action.UPGRADE ? nextInstallation : Installation.CURRENT);
        runResolved(new ResolvedFault(spec.action(), spec, List.of(name), List.of(), 0), random);
      }
    }
    hosts.awaitHosts(key + "/restarted");
  }

  /** A spare replaces only a node that is silent alone. The fault of any other is permanent. */
  private void destroyNodes(FaultSpec spec, List<String> names, boolean isAlone)
      throws InterruptedException {
    names.forEach(beforeKill);
    ResolvedFault fault = new ResolvedFault(Action.DESTROY, spec, names, List.of(), 0);
    printProgress(fault.formatDescription());
    long startMicros = clock.getHostMicros();
    cluster.killAll(names);
    long activeMicros = clock.getHostMicros();
    long healMicros = Fault.NEVER;
    long endMicros = Fault.NEVER;
    try {
      if (isAlone && getDestroyedNames().size() <= cluster.getConfig().listSpares().size()) {
        SpareMonitor monitor = new SpareMonitor(cluster, clock, names.get(0));
        fault = new ResolvedFault(Action.DESTROY, spec, names, monitor.awaitReplacement(), 0);
        healMicros = monitor.getLastUnchangedMicros();
        endMicros = clock.getHostMicros();
        printProgress(fault.formatDescription());
      }
    } finally {
      records.add(fault.toRecord(startMicros, activeMicros, healMicros, endMicros));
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
      case STOP, UPGRADE, DOWNGRADE -> cluster.stopAll(fault.targets());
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
      case FINALIZE_UPGRADE ->
          nextInstallation.runCommand(
              "cluster", "finalize-upgrade", "--dir=" + cluster.getDirectory().root());
      case DESTROY, CLOSE -> throw new IllegalArgumentException("action is " + fault.action());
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
      case KILL, STOP, UPGRADE, DOWNGRADE -> restartTargets(fault);
      case PAUSE, COPY_DISK -> fault.targets().forEach(cluster::resume);
      case PARTITION -> sendRequest(fault, FaultRequest.blockLinks(List.of(), List.of()));
      case SLOW_NETWORK -> sendRequest(fault, FaultRequest.delayLinks(List.of(), 0));
      case SLOW_DISK -> sendRequest(fault, FaultRequest.delayFsync(0));
      case FULL_DISK -> sendRequest(fault, FaultRequest.fillDisk(false));
      case VENUE_SETTINGS -> sendRequest(fault, FaultRequest.changeVenueSettings(Map.of()));
      case CLOCK_STEP, RETRY_STORM, CHANGE_MARKETS, DESTROY, CLOSE, FINALIZE_UPGRADE -> {}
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
