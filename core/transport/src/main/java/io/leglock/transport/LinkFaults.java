package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.NameFormat;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * Silently drops or delays the messages between this process and named peers, for fault scenarios.
 * It is thread-safe, so the lanes of a node share one. A normal deployment creates none.
 */
public final class LinkFaults {
  /** The peer name that matches every client. */
  public static final String CLIENTS = "clients";

  private record PeerSet(BitSet coordinators, BitSet venues, boolean clients) {
    static PeerSet parse(Collection<String> names) {
      PeerSet peers = new PeerSet(new BitSet(), new BitSet(), names.contains(CLIENTS));
      for (String name : names) {
        if (name.startsWith("V")) {
          peers.venues.set(NameFormat.VENUE.parse(name));
        } else if (!name.equals(CLIENTS)) {
          peers.coordinators.set(NameFormat.COORDINATOR.parse(name));
        }
      }
      return peers;
    }

    boolean contains(Address peer) {
      return switch (peer.role()) {
        case COORDINATOR -> coordinators.get(peer.index());
        case VENUE -> venues.get(peer.index());
        case CLIENT -> clients;
      };
    }
  }

  private record Rules(PeerSet outbound, PeerSet inbound) {}

  private record Delay(PeerSet peers, long delayNs) {}

  private volatile Delay delay = new Delay(PeerSet.parse(List.of()), 0);
  private volatile Rules rules = new Rules(PeerSet.parse(List.of()), PeerSet.parse(List.of()));

  /**
   * Replaces the blocked peers. A name is a process name, such as C0 or V03, or {@link #CLIENTS}.
   */
  public void setBlockedPeers(Collection<String> outbound, Collection<String> inbound) {
    rules = new Rules(PeerSet.parse(outbound), PeerSet.parse(inbound));
  }

  /** Replaces the peers whose messages take {@code delayNs} longer in each direction. */
  public void setDelayedPeers(Collection<String> names, long delayNs) {
    delay = new Delay(PeerSet.parse(names), delayNs);
  }

  long getDelayNs(Address peer) {
    Delay current = delay;
    return current.peers.contains(peer) ? current.delayNs : 0;
  }

  boolean isDelayOff() {
    return delay.delayNs == 0;
  }

  boolean isOutboundBlocked(Address receiver) {
    return rules.outbound.contains(receiver);
  }

  boolean isInboundBlocked(Address sender) {
    return rules.inbound.contains(sender);
  }
}
