package io.leglock.venue;

import io.leglock.participant.ParticipantSettings;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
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
public final class SimulatedVenue implements Actor {
  /** Work that shares a tick shares one wake-up, one fsync and one socket write. */
  public static final int TICK_NS = 2_000_000;

  private final VenueEngine engine;
  private final LatencyInjector injector;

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
    VenueSetup setup =
        new VenueSetup(venue, topology, settings.toConfig(), random, metrics, Runnable::run, nowNs);
    engine =
        new VenueEngine(
            setup, Market::open, participantSettings, this::sendMessage, log, hostMicros);
    injector = new LatencyInjector(setup, TICK_NS, network, engine);
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    injector.onMessage(sender, message, nowNs);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    injector.onDisconnect(peer, nowNs);
  }

  @Override
  public long poll(long nowNs) {
    return injector.poll(nowNs);
  }

  /** Applies all of {@code settings}, or throws and applies none. Poll the venue afterwards. */
  public void updateSettings(VenueConfig settings) {
    engine.updateSettings(settings);
    injector.updateSettings(settings);
  }

  public VenueEngine getEngine() {
    return engine;
  }

  private void sendMessage(Address receiver, Message message) {
    injector.send(receiver, message);
  }
}
