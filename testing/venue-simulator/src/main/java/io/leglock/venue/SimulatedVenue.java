package io.leglock.venue;

import io.leglock.participant.ParticipantSettings;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.sdk.FilteredEngine;
import io.leglock.sdk.VenueEngine;
import io.leglock.sdk.VenueSetup;
import io.leglock.storage.log.DurableLog;
import io.leglock.venue.book.Market;
import io.leglock.venue.link.LatencyInjector;
import io.leglock.venue.settings.VenueSettings;
import java.util.Random;
import java.util.function.LongSupplier;

/**
 * A simulated venue on one thread.
 *
 * <pre>
 *             {@link LatencyInjector}      {@link VenueEngine}
 * network ->  inbound delay    ->  sessions
 * network <-  outbound delay   <-  participant - market
 * </pre>
 */
public final class SimulatedVenue extends FilteredEngine {
  /** Work that shares a tick shares one wake-up, one fsync and one socket write. */
  public static final int TICK_NS = 2_000_000;

  /** Creates a venue with {@link ParticipantSettings#DEFAULT}. */
  public SimulatedVenue(
      int venue,
      Topology topology,
      VenueSettings settings,
      Network network,
      DurableLog log,
      Random random,
      Metrics metrics,
      LongSupplier hostMicros,
      long nowNs) {
    this(
        venue,
        topology,
        settings,
        ParticipantSettings.DEFAULT,
        network,
        log,
        random,
        metrics,
        hostMicros,
        nowNs);
  }

  public SimulatedVenue(
      int venue,
      Topology topology,
      VenueSettings settings,
      ParticipantSettings participantSettings,
      Network network,
      DurableLog log,
      Random random,
      Metrics metrics,
      LongSupplier hostMicros,
      long nowNs) {
    super(
        new VenueSetup(venue, topology, settings.toConfig(), random, metrics, Runnable::run, nowNs),
        LatencyInjector.createFactory(TICK_NS, /* hasEngineThread= */ false),
        network,
        (setup, output) ->
            new VenueEngine(setup, Market::open, participantSettings, output, log, hostMicros));
  }
}
