package io.leglock.harness.fault;

import io.leglock.checker.model.Fault;
import io.leglock.harness.cluster.LocalCluster;
import io.leglock.harness.load.LoadGenerator;
import io.leglock.harness.load.LoadProgress;
import io.leglock.harness.load.RunClock;
import io.leglock.harness.scenario.FaultSpec;
import io.leglock.harness.scenario.FaultSpec.Action;
import io.leglock.harness.scenario.FaultSpec.Direction;
import io.leglock.harness.scenario.FaultSpec.Disk;
import io.leglock.server.fault.FaultRequest;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Injects faults into real processes, undoes them, and records when each held. Thread-safe. */
final class FaultInjector {
  /** How much an old disk lacks, unless the scenario copied the disk earlier. */
  private static final long OLD_DISK_AGE_NS = 1_500_000_000L;

  /** SIGSTOP is asynchronous: the time for the threads to leave their file system calls. */
  private static final long STOP_DELAY_NS = 20_000_000L;

  private final LocalCluster cluster;
  private final LoadGenerator generator;
  private final TargetSelector selector;
  private final RunClock clock;
  private final PrintStream progress;
  private final Queue<Fault> records = new ConcurrentLinkedQueue<>();
  private final Consumer<String> beforeKill;

  FaultInjector(FaultContext context, TargetSelector selector) {
    this.selector = selector;
    cluster = context.cluster();
    generator = context.generator();
    clock = context.clock();
    progress = context.progress();
    beforeKill = context.beforeKill();
  }

  /**
   * Returns when the fault has been undone, and each process that it killed is ready again. {@code
   * onStart} runs once the targets are chosen and read, which can take 300 ms.
   */
  void runFault(FaultSpec spec, long durationNs, SplittableRandom random, Runnable onStart)
      throws IOException, InterruptedException {
    List<String> targets = selector.claimTargets(spec.target(), random);
    try {
      for (String name : targets) {
        if (spec.disk() == Disk.OLD && !DiskDamage.hasCopy(cluster.getDataDirectory(name))) {
          runResolved(
              new ResolvedFault(Action.COPY_DISK, spec, List.of(name), List.of(), 0), random);
          sleepFor(OLD_DISK_AGE_NS);
        }
      }
      if (spec.action() == Action.KILL) {
        targets.forEach(beforeKill);
      }
      List<String> peers =
          spec.action() == Action.PARTITION
              ? selector.resolvePeers(spec.peers(), targets, random)
              : List.of();
      onStart.run();
      runResolved(new ResolvedFault(spec.action(), spec, targets, peers, durationNs), random);
    } finally {
      selector.releaseTargets(targets);
    }
  }

  List<Fault> listRecords() {
    return records.stream().sorted(Comparator.comparingLong(Fault::startMicros)).toList();
  }

  private void runResolved(ResolvedFault fault, SplittableRandom random)
      throws IOException, InterruptedException {
    printProgress(fault.formatDescription());
    long startMicros = clock.getHostMicros();
    applyFault(fault);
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

  private void applyFault(ResolvedFault fault) throws IOException, InterruptedException {
    FaultSpec spec = fault.spec();
    switch (fault.action()) {
      case KILL -> cluster.killAll(fault.targets());
      case PAUSE -> fault.targets().forEach(cluster::pause);
      case PARTITION ->
          sendRequest(
              fault,
              FaultRequest.blockLinks(
                  spec.direction() == Direction.INBOUND ? List.of() : fault.peers(),
                  spec.direction() == Direction.OUTBOUND ? List.of() : fault.peers()));
      case SLOW_DISK -> sendRequest(fault, FaultRequest.delayFsync(spec.fsyncDelayMs()));
      case FULL_DISK -> sendRequest(fault, FaultRequest.fillDisk(true));
      case VENUE_SETTINGS -> sendRequest(fault, FaultRequest.changeVenueSettings(spec.settings()));
      case CLOCK_STEP -> sendRequest(fault, FaultRequest.stepClock(spec.stepMs()));
      case RETRY_STORM -> generator.beginRetryStorm(spec.groupCount(), spec.repeatCount());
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
      case KILL -> restartTargets(fault);
      case PAUSE, COPY_DISK -> fault.targets().forEach(cluster::resume);
      case PARTITION -> sendRequest(fault, FaultRequest.blockLinks(List.of(), List.of()));
      case SLOW_DISK -> sendRequest(fault, FaultRequest.delayFsync(0));
      case FULL_DISK -> sendRequest(fault, FaultRequest.fillDisk(false));
      case VENUE_SETTINGS -> sendRequest(fault, FaultRequest.changeVenueSettings(Map.of()));
      case CLOCK_STEP, RETRY_STORM -> {}
    }
  }

  private void damageDisks(ResolvedFault fault, SplittableRandom random) throws IOException {
    Disk disk = fault.action() == Action.KILL ? fault.spec().disk() : Disk.INTACT;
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
