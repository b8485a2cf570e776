package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import java.util.ArrayDeque;

/** One event loop's traffic that {@link LinkFaults} holds back. It keeps each peer's order. */
final class DelayedTraffic {
  /** More is dropped, as a congested link would. */
  private static final int MAX_ITEM_COUNT = 1 << 20;

  private record Item(Address peer, long dueNs, Runnable action) {}

  private final LinkFaults faults;
  private final ArrayDeque<Item> items = new ArrayDeque<>();

  DelayedTraffic(LinkFaults faults) {
    this.faults = faults;
  }

  boolean isDelayed(Address peer) {
    return faults.getDelayNs(peer) > 0 || (!items.isEmpty() && faults.isDelayOff());
  }

  void addAction(Address peer, Runnable action) {
    if (items.size() < MAX_ITEM_COUNT) {
      items.add(new Item(peer, ActorHost.getNowNs() + faults.getDelayNs(peer), action));
    }
  }

  /** Nothing of a closed connection may reach the next one. */
  void discardActions(Address peer) {
    items.removeIf(item -> item.peer().equals(peer));
  }

  /** Returns when the next action is due. */
  long runDueActions(long nowNs) {
    while (!items.isEmpty() && items.element().dueNs() <= nowNs) {
      items.remove().action().run();
    }
    return items.isEmpty() ? Actor.NO_DEADLINE : items.element().dueNs();
  }
}
