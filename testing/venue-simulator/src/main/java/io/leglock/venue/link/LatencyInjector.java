package io.leglock.venue.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.EncodedMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.session.VenueTiming;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.sdk.EngineDecorator;
import io.leglock.sdk.VenueSetup;
import io.leglock.venue.settings.VenueSettings;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Delays everything between the network and a venue's engine. A message between two venues is
 * delayed once, by its receiver.
 */
public final class LatencyInjector implements EngineDecorator {
  /** A disconnect crosses the same slow link as a message, as one with no fields. */
  private static final Message DISCONNECT = new EncodedMessage();

  private final Network network;
  private final Actor engine;
  private final TickGrid ticks;
  private final DelayLine inbound;
  private final DelayLine outbound;
  private final DelayLine disconnects;
  private final RoundTripTimer timer = new RoundTripTimer();
  private long deliveryNs;
  private long lastReadNs;

  /** The mean time that the input now being read has waited for a host that slept or synced. */
  private long inputAgeNs;

  private boolean hasStatedMinimum;

  /** Creates an injector that delivers messages and polls {@code engine} every {@code tickNs}. */
  public LatencyInjector(VenueSetup setup, int tickNs, Network network, Actor engine) {
    VenueSettings.Latency latency = VenueSettings.fromConfig(setup.settings()).latency();
    Metrics metrics = setup.metrics();
    SplittableRandom seeds = new SplittableRandom(setup.random().nextLong());
    MessageReader reader = new MessageReader();
    this.network = network;
    this.engine = engine;
    ticks = new TickGrid(tickNs, seeds.nextInt(Integer.MAX_VALUE));
    outbound =
        new DelayLine(
            latency,
            ticks,
            seeds.split(),
            metrics,
            MessageFraming::readEncodedMessage,
            this::deliverOutbound);
    inbound =
        new DelayLine(
            latency,
            ticks,
            seeds.split(),
            metrics,
            engine.acceptsEncodedMessages()
                ? MessageFraming::readEncodedMessage
                : (framing, stream) -> framing.readMessage(stream, reader),
            (sender, message) -> engine.onMessage(sender, message, deliveryNs));
    disconnects =
        new DelayLine(
            latency,
            ticks,
            seeds.split(),
            metrics,
            MessageFraming::readEncodedMessage,
            (peer, unused) -> engine.onDisconnect(peer, deliveryNs));
    applyStatedMinimum(setup.settings());
  }

  public int getTickNs() {
    return ticks.getTickNs();
  }

  /** A message in flight is delivered on the first of the new ticks that is not too early. */
  public void setTickNs(int tickNs) {
    ticks.setTickNs(tickNs);
  }

  /**
   * Stamps the next batch of input with the middle of a sleep or a sync that ended at {@code
   * nowNs}, during which the host did not read. It credits at most half a tick.
   */
  public void recordReadGap(long nowNs) {
    inputAgeNs = hasStatedMinimum ? 0 : Math.min(nowNs - lastReadNs, ticks.getTickNs()) / 2;
  }

  /** Call it before the host blocks on its sockets, whose input is then new. */
  public void clearReadGap() {
    inputAgeNs = 0;
  }

  /** A delayed message waits as bytes, so it is decoded once, when it is due. */
  @Override
  public boolean acceptsEncodedMessages() {
    return inbound.hasDelay() || engine.acceptsEncodedMessages();
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    long arrivalNs = nowNs - inputAgeNs;
    deliveryNs = Math.max(deliveryNs, arrivalNs);
    timer.onInbound(message, arrivalNs, inbound.addMessage(sender, message, arrivalNs));
  }

  /** The host writes before it polls, so output that is due does not wait for the engine. */
  @Override
  public void onInputEnd(long nowNs) {
    deliveryNs = nowNs;
    outbound.deliverDueMessages(nowNs);
    lastReadNs = nowNs;
    clearReadGap();
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    deliveryNs = nowNs;
    disconnects.addMessage(peer, DISCONNECT, nowNs);
  }

  @Override
  public void send(Address receiver, Message message) {
    forwardMessage(receiver, message, deliveryNs);
  }

  @Override
  public void forwardMessage(Address receiver, Message message, long sentNs) {
    if (receiver.role() == Address.Role.VENUE) {
      network.send(receiver, message);
    } else if (message.getType() == MessageType.VENUE_TIMING) {
      timer.onTiming((VenueTiming) message.toRecord());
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
    outbound.deliverDueMessages(nowNs);
    inbound.deliverDueMessages(nowNs);
    disconnects.deliverDueMessages(nowNs);
    long deadlineNs = Math.min(engine.poll(nowNs), disconnects.getDeadlineNs());
    deadlineNs = Math.min(deadlineNs, Math.min(outbound.getDeadlineNs(), inbound.getDeadlineNs()));
    return ticks.roundUp(deadlineNs);
  }

  /** Applies to later messages. Those in flight keep their delay. */
  @Override
  public void updateSettings(VenueConfig config) {
    VenueSettings.Latency latency = VenueSettings.fromConfig(config).latency();
    List.of(outbound, inbound, disconnects).forEach(line -> line.updateSettings(latency));
    applyStatedMinimum(config);
  }

  /** The lease rule relies on {@code minOneWayDelayMs}, so the ticks must not undercut it. */
  private void applyStatedMinimum(VenueConfig config) {
    long delayNs = (long) (config.minOneWayDelayMs() * 1e6);
    hasStatedMinimum = delayNs > 0;
    inbound.setMinDelayNs(delayNs);
    outbound.setMinDelayNs(delayNs);
  }
}
