package io.leglock.sdk;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;

/** The filter that changes nothing. */
record DirectLink(Network network, Actor engine) implements LinkFilter {
  @Override
  public void sendMessage(Address receiver, Message message, long sentNs) {
    network.send(receiver, message);
  }

  @Override
  public void onInputDelay(long delayNs, long nowNs) {
    engine.onInputDelay(delayNs, nowNs);
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    engine.onMessage(sender, message, nowNs);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    engine.onDisconnect(peer, nowNs);
  }

  @Override
  public long poll(long nowNs) {
    return engine.poll(nowNs);
  }
}
