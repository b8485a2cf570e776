package io.leglock.harness.run;

import io.leglock.checker.Checker;
import io.leglock.checker.format.FaultFile;
import io.leglock.checker.input.InputFiles;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.Resources;
import io.leglock.checker.remote.CheckerServer;
import io.leglock.checker.remote.RecordSender;
import io.leglock.checker.result.AuditResult;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.harness.load.RunClock;
import io.leglock.harness.scenario.FaultSpec;
import io.leglock.harness.scenario.Scenario;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.ClusterConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** One host's part of the audit of a finished run. */
final class RunAudit {
  /** Each sender has a connection to each checker, so a large run uses only its first hosts. */
  private static final int MAX_CHECKER_COUNT = 48;

  /** Each second of load adds two seconds to it. */
  private static final Duration BASE_TRANSFER_TIMEOUT = Duration.ofMinutes(5);

  /** What one host contributes to the audit's settings. */
  private record HostFacts(
      List<Fault> faults,
      List<List<String>> shardReplicas,
      long clockErrorMicros,
      long clockOffsetMicros,
      int processesPerCore) {}

  private final RunContext context;
  private final RunHosts hosts;
  private final ClusterConfig config;
  private final RunClock clock;
  private final ClockProbe.Reading startReading;

  RunAudit(RunContext context, RunClock clock, ClockProbe.Reading startReading) {
    this.context = context;
    this.clock = clock;
    this.startReading = startReading;
    hosts = context.hosts();
    config = context.cluster().getConfig();
  }

  /**
   * Returns the same settings on every host, with the first host's {@code shardReplicas}, and
   * completes this host's fault record.
   */
  AuditSettings agreeOnSettings(List<List<String>> shardReplicas)
      throws IOException, InterruptedException {
    Path faultFile = context.directory().getFaultFile();
    List<HostFacts> facts =
        context
            .group()
            .shareValues(
                "audit settings",
                new HostFacts(
                    FaultFile.read(faultFile),
                    hosts.index() == 0 ? shardReplicas : List.of(),
                    measureClockError(),
                    Math.abs(startReading.offsetMicros()),
                    context.listLocalNames().size() / Runtime.getRuntime().availableProcessors()),
                HostFacts.class);
    List<Fault> faults =
        facts.stream()
            .flatMap(host -> host.faults().stream())
            .sorted(Comparator.comparingLong(Fault::startMicros))
            .toList();
    FaultFile.write(faultFile, faults);
    long errorMicros = facts.stream().mapToLong(HostFacts::clockErrorMicros).reduce(0, Math::max);
    long offsetMicros = facts.stream().mapToLong(HostFacts::clockOffsetMicros).reduce(0, Math::max);
    Scenario scenario = context.scenario();
    return new AuditSettings(
        scenario.cluster().lockTtlMs(),
        ClusterAudit.readTtlGrants(config, scenario.getMaxTemporaryTtlMs()),
        (int) Math.ceil(2 * errorMicros / 1e3),
        // A process that shares its core with others starts that many times slower.
        AuditSettings.DEFAULT_MAX_RESTART_MS
            * facts.stream().mapToInt(HostFacts::processesPerCore).reduce(1, Math::max),
        clock.originMicros(),
        clock.originMicros() + RunClock.toNanos(scenario.durationSeconds()) / 1_000,
        facts.get(0).shardReplicas(),
        ReportSplits.listSplits(scenario, faults),
        faults,
        config.toCatalog().venueCount() > 1,
        (int) Math.ceil(offsetMicros / 1e3),
        ClusterAudit.listCreditBounds(config, scenario::createMarkets));
  }

  /** Returns the result of all groups on the first host, and an empty one on the others. */
  AuditResult auditGroups(AuditSettings settings) throws IOException, InterruptedException {
    Resources resources = Resources.createDefault(context.directory().getAuditDirectory());
    if (hosts.hosts().size() == 1) {
      // Local input can be read in several passes, so it may exceed the temporary disk.
      return Checker.audit(openInputs(), settings, resources);
    }
    Duration transferTimeout =
        BASE_TRANSFER_TIMEOUT.plus(context.getLoadDuration().multipliedBy(2));
    context.group().beginPhase("audit", transferTimeout.multipliedBy(2));
    List<AuditInput> inputs = openInputs();
    // A checker cannot name a sender that never connects, but a barrier can.
    context.group().awaitHosts("audit inputs opened");
    List<InetSocketAddress> checkers =
        IntStream.range(0, Math.min(MAX_CHECKER_COUNT, hosts.hosts().size()))
            .mapToObj(index -> hosts.getAddress(index, RunHosts.Port.CHECKER))
            .toList();
    Set<String> senders = new HashSet<>(hosts.listGenerators());
    config.venues().forEach(venue -> senders.add(venue.host()));
    CompletionService<Optional<AuditResult>> tasks =
        new ExecutorCompletionService<>(
            task -> {
              Thread thread = new Thread(task, "audit");
              thread.setDaemon(true);
              thread.start();
            });
    Future<Optional<AuditResult>> part =
        tasks.submit(
            () ->
                hosts.index() >= checkers.size()
                    ? Optional.empty()
                    : Optional.of(
                        new CheckerServer(
                                checkers,
                                hosts.index(),
                                senders.size(),
                                hosts.readCredentials(/* isListener= */ true))
                            .runAudit(settings, resources, transferTimeout)
                            .result()));
    Future<?> unused =
        tasks.submit(
            () -> {
              if (senders.contains(hosts.getName())) {
                new RecordSender(
                        checkers, hosts.getName(), hosts.readCredentials(/* isListener= */ false))
                    .sendInputs(inputs, transferTimeout);
              }
              return Optional.empty();
            });
    try {
      // In the order of completion, so that either failure ends the run at once.
      tasks.take().get();
      tasks.take().get();
      AuditResult merged = AuditResult.createEmpty(settings);
      context
          .group()
          .collectValues("audit results", part.get().orElse(null), AuditResult.class)
          .forEach(merged::merge);
      return hosts.index() == 0 ? merged.finishAudit() : merged;
    } catch (ExecutionException e) {
      throw new IOException("the audit failed: " + e.getCause(), e);
    }
  }

  private List<AuditInput> openInputs() throws IOException {
    List<AuditInput> inputs = new ArrayList<>();
    if (hosts.listGenerators().contains(hosts.getName())) {
      inputs.addAll(InputFiles.openHistories(context.directory().getHistoryDirectory(), List.of()));
    }
    List<StoredLedger> ledgers =
        hosts.selectLocalNames(config.venues()).stream()
            .map(
                name ->
                    new StoredLedger(
                        context.cluster().getDataDirectory(name).resolve("ledger"),
                        config.clusterId(),
                        NameFormat.VENUE.parse(name)))
            .toList();
    inputs.addAll(
        ClusterAudit.openLedgers(
            ledgers,
            startReading.offsetMicros(),
            ledgers.isEmpty() ? Markets.NUMBERED : readMarkets()));
    return inputs;
  }

  /** This release cannot read the cluster's directory after an upgrade to a later one. */
  private Markets readMarkets() {
    return context.scenario().hasAction(FaultSpec.Action.CHANGE_MARKETS)
        ? context.cluster().getDirectory().readMarkets()
        : context.scenario().createMarkets();
  }

  /**
   * Bounds the error of this host's corrected times. Ledgers use its wall clock, and histories its
   * monotonic one.
   */
  private long measureClockError() throws IOException, InterruptedException {
    if (hosts.hosts().size() == 1) {
      return 0;
    }
    ClockProbe.Reading endReading =
        ClockProbe.measureClock(hosts, context.group(), "last clock exchange");
    long wallDriftMicros = endReading.offsetMicros() - startReading.offsetMicros();
    Instant origin =
        Instant.EPOCH.plus(clock.originMicros() - endReading.offsetMicros(), ChronoUnit.MICROS);
    long monotonicDriftMicros = (RunClock.ofOrigin(origin).originNs() - clock.originNs()) / 1_000;
    return Math.max(
        startReading.errorMicros(),
        endReading.errorMicros()
            + Math.max(Math.abs(wallDriftMicros), Math.abs(monotonicDriftMicros)));
  }
}
