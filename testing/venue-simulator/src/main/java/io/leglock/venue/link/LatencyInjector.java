package io.leglock.venue.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.session.VenueTiming;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.sdk.LinkFilter;
import io.leglock.venue.settings.VenueSettings;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Delays everything between the network and a venue's engine. A message between two venues is
 * delayed once, by its receiver.
 */
public final class LatencyInjector implements LinkFilter {
  /** News of a connection, which crosses the same slow link as a message. */
  private enum LinkEvent {
    DISCONNECTED
  }

  private static final DelayLine.Codec<Message> MESSAGE_CODEC =
      new DelayLine.Codec<>(MessageType::encodeMessage, MessageType::decodeMessage);
  private static final DelayLine.Codec<LinkEvent> EVENT_CODEC =
      new DelayLine.Codec<>((event, out) -> {}, in -> LinkEvent.DISCONNECTED);

  private final Network network;
  private final Actor engine;
  private final TickGrid ticks;
  private final DelayLine<Message> inbound;
  private final DelayLine<Message> outbound;
  private final DelayLine<LinkEvent> disconnects;
  private final List<DelayLine<?>> delayLines;
  private final RoundTripTimer timer = new RoundTripTimer();
  private long deliveryNs;

  /** Creates an injector that delivers messages and polls {@code engine} every {@code tickNs}. */
  public LatencyInjector(
      VenueSettings.Latency latency,
      int tickNs,
      Network network,
      Actor engine,
      long seed,
      Metrics metrics) {
    SplittableRandom seeds = new SplittableRandom(seed);
    this.network = network;
    this.engine = engine;
    ticks = new TickGrid(tickNs, seeds.nextLong(tickNs));
    outbound =
        new DelayLine<>(
            latency, ticks, seeds.split(), metrics, MESSAGE_CODEC, this::deliverOutbound);
    inbound =
        new DelayLine<>(
            latency,
            ticks,
            seeds.split(),
            metrics,
            MESSAGE_CODEC,
            (sender, message) -> engine.onMessage(sender, message, deliveryNs));
    disconnects =
        new DelayLine<>(
            latency,
            ticks,
            seeds.split(),
            metrics,
            EVENT_CODEC,
            (peer, unused) -> engine.onDisconnect(peer, deliveryNs));
    delayLines = List.of(outbound, inbound, disconnects);
  }

  public static LinkFilter.Factory createFactory(int tickNs) {
    return (network, engine, setup) ->
        new LatencyInjector(
            VenueSettings.fromConfig(setup.settings()).latency(),
            tickNs,
            network,
            engine,
            setup.random().nextLong(),
            setup.metrics());
  }

  /** {@code nowNs} may precede the last poll, if the host slept while the message arrived. */
  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    deliveryNs = Math.max(deliveryNs, nowNs);
    timer.onInbound(message, nowNs, inbound.addMessage(sender, message, nowNs));
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    deliveryNs = nowNs;
    disconnects.addMessage(peer, LinkEvent.DISCONNECTED, nowNs);
  }

  @Override
  public void sendMessage(Address receiver, Message message, long sentNs) {
    if (receiver.role() == Address.Role.VENUE) {
      network.send(receiver, message);
    } else if (message instanceof VenueTiming timing) {
      timer.onTiming(timing);
    } else {
      timer.onOutbound(message, sentNs, outbound.addMessage(receiver, message, sentNs));
    }
  }

  private void deliverOutbound(Address receiver, Message message) {
    VenueTiming timing = timer.finishRoundTrip(message, deliveryNs);
    if (timing != null) {
      network.send(receiver, timing);
    }
    network.send(receiver, message);
  }

  @Override
  public long poll(long nowNs) {
    deliveryNs = nowNs;
    for (DelayLine<?> line : delayLines) {
      line.deliverDueMessages(nowNs);
    }
    long deadlineNs = engine.poll(nowNs);
    for (DelayLine<?> line : delayLines) {
      deadlineNs = Math.min(deadlineNs, line.getDeadlineNs());
    }
    return ticks.roundUp(deadlineNs);
  }

  /** Applies to later messages. Those in flight keep their delay. */
  @Override
  public void updateSettings(VenueConfig config) {
    VenueSettings.Latency latency = VenueSettings.fromConfig(config).latency();
    delayLines.forEach(line -> line.updateSettings(latency));
  }
}
