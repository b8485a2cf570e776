package io.leglock.sdk;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.runtime.config.VenueConfig;
import java.util.function.BiFunction;

/** A {@link VenueEngine} behind a {@link LinkFilter}, on one thread. */
public class FilteredEngine implements Actor {
  private final VenueEngine engine;
  private final LinkFilter filter;
  private long pollNs;

  /** {@code engineFactory} receives {@code setup} and the network for the engine's output. */
  public FilteredEngine(
      VenueSetup setup,
      LinkFilter.Factory filterFactory,
      Network network,
      BiFunction<VenueSetup, Network, VenueEngine> engineFactory) {
    engine = engineFactory.apply(setup, this::sendMessage);
    filter = filterFactory.createFilter(network, engine, setup);
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    filter.onMessage(sender, message, nowNs);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    filter.onDisconnect(peer, nowNs);
  }

  @Override
  public long poll(long nowNs) {
    pollNs = nowNs;
    return filter.poll(nowNs);
  }

  /** Applies all of {@code settings}, or throws and applies none. Poll the venue afterwards. */
  public void updateSettings(VenueConfig settings) {
    engine.updateSettings(settings);
    filter.updateSettings(settings);
  }

  public VenueEngine getEngine() {
    return engine;
  }

  public LinkFilter getFilter() {
    return filter;
  }

  private void sendMessage(Address receiver, Message message) {
    filter.sendMessage(receiver, message, pollNs);
  }
}
