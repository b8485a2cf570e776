package io.leglock.simulation.cluster;

import io.leglock.participant.ParticipantSettings;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerReader;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.runtime.config.replication.ConfigActor;
import io.leglock.simulation.runtime.DiskFiles;
import io.leglock.simulation.runtime.EventLoop;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.LogReader;
import io.leglock.storage.log.MemoryLog;
import io.leglock.venue.SimulatedVenue;
import io.leglock.venue.settings.VenueSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A production {@link SimulatedVenue}, whose ledger is checked as it becomes durable. */
public final class VenueProcess extends NodeProcess implements ConfigHost.Consumers {
  /** No injected latency or clock error, and enough liquidity for every group. */
  public static final VenueSettings HEALTHY_SETTINGS =
      VenueSettings.DEFAULT
          .withLatency(VenueSettings.Latency.NONE)
          .withBooks(new VenueSettings.Books(2_000, 30, 100, 5, 0.1));

  private static final String LEDGER_DIRECTORY = "ledger";

  private final ParticipantSettings participantSettings;
  private final List<LedgerEvent> durableEvents = new ArrayList<>();
  private VenueSettings settings = HEALTHY_SETTINGS;
  private int distanceMs;
  private @Nullable SimulatedVenue venue;

  VenueProcess(Cluster cluster, int index) {
    super(cluster, NameFormat.VENUE, index);
    SeededRandom random = context.random();
    participantSettings =
        new ParticipantSettings(
            (int) random.nextLogUniform(8, 1_000),
            random.nextLogUniform(200, 20_000),
            (int) random.nextLogUniform(1, 32),
            random.nextInt(1, 4));
  }

  public VenueSettings getSettings() {
    return settings;
  }

  /** Adds a one-way delay to all settings, and states it as the minimum. Call it before a start. */
  public void setDistanceMs(int newDistanceMs) {
    distanceMs = newDistanceMs;
  }

  private VenueSettings getDistantSettings() {
    VenueSettings.Latency latency = settings.latency();
    return settings
        .withLatency(
            new VenueSettings.Latency(
                latency.minMs() + distanceMs,
                latency.medianMs() + distanceMs,
                latency.maxMs() + distanceMs))
        .withLeaseTerms(settings.lockTtlMs(), distanceMs);
  }

  public void updateSettings(VenueSettings newSettings) {
    settings = newSettings;
    VenueConfig config = getDistantSettings().toConfig();
    cluster.getLeaseInvariants().onTtlConfigured(getIndex(), config.toLeaseTerms().lockTtlMs());
    submitToVenue(running -> running.updateSettings(config));
  }

  /** Steps the venue's wall clock in either direction. */
  public void stepClock(long deltaNs) {
    submitToVenue(running -> running.getEngine().stepClock(deltaNs));
  }

  public Optional<String> findWaitReason() {
    return (venue == null ? Optional.of("is stopped") : venue.getEngine().findWaitReason())
        .map(reason -> this + " " + reason);
  }

  @Override
  public void restoreBackup() {
    super.restoreBackup();
    onLedgerChanged();
  }

  public List<Path> listLedgerSegments() {
    return DiskFiles.listFiles(getPath(LEDGER_DIRECTORY), ".log");
  }

  /** Rewinds the recorded ledger to what the next start will find. */
  public void onLedgerChanged() {
    durableEvents.clear();
    try {
      durableEvents.addAll(readLedger());
    } catch (CorruptLogException e) {
      context.trace().recordEvent(this + " has lost its ledger");
    }
    cluster.getLedgerInvariants().onDiskReplaced(getIndex(), durableEvents);
  }

  @Override
  void reloadTopology() {
    submitToVenue(running -> running.getEngine().updateTopology(cluster.getTopology()));
  }

  @Override
  List<EventLoop> openActors() {
    Address address = Address.ofVenue(getIndex());
    ConfigHost config = startConfigHost(/* loopIndex= */ 1);
    MemoryLog log = openLog(LEDGER_DIRECTORY);
    // Each start writes a checkpoint first, so a new reader needs none of the earlier records.
    log.setDurableRecordListener(new LedgerReader(this::onDurableEvent)::readRecord);
    venue =
        new SimulatedVenue(
            getIndex(),
            config == null ? cluster.getTopology() : config.getTopology(),
            getDistantSettings(),
            participantSettings,
            cluster.getNetwork().createLink(address),
            log,
            new Random(context.random().nextLong()),
            context.metrics(),
            () -> context.scheduler().getNowNs() / Scheduler.MICROSECOND_NS,
            getClock().getNowNs());
    if (config == null) {
      return List.of(new EventLoop(this, address, venue, log::startSync));
    }
    venue.getEngine().setConfigExpiry(0);
    ConfigActor actor =
        new ConfigActor(
            address,
            "",
            config.store,
            cluster.getNetwork().createLink(address),
            new Random(context.random().nextLong()),
            context.metrics());
    return List.of(
        new EventLoop(this, address, config.divertMessages(venue), log::startSync),
        config.createLoop(address, actor, () -> null, this));
  }

  @Override
  public void applyConfig(Topology topology, AccessPolicy policy) {
    submitToVenue(running -> running.getEngine().updateTopology(topology));
  }

  @Override
  public void extendLease(long expiryNs) {
    submitToVenue(running -> running.getEngine().setConfigExpiry(expiryNs));
  }

  @Override
  void onStopped() {
    venue = null;
    // A torn write can survive whole, without its sync having completed.
    List<LedgerEvent> recovered = readLedger();
    recovered.subList(durableEvents.size(), recovered.size()).forEach(this::onDurableEvent);
    cluster.getLedgerInvariants().onVenueStopped(getIndex());
  }

  private List<LedgerEvent> readLedger() {
    List<LedgerEvent> events = new ArrayList<>();
    Path directory = getPath(LEDGER_DIRECTORY);
    if (Files.exists(directory)) {
      new LogReader(directory, FileLabel.NO_CLUSTER)
          .readRecords(new LedgerReader(events::add)::readRecord);
    }
    return events;
  }

  private void onDurableEvent(LedgerEvent event) {
    context.trace().printLine(() -> this + " syncs " + event);
    durableEvents.add(event);
    cluster.getLedgerInvariants().onDurableEvent(event);
  }

  private void submitToVenue(Consumer<SimulatedVenue> action) {
    submitTask(0, nowNs -> action.accept(Objects.requireNonNull(venue)));
  }
}
