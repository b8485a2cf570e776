package io.leglock.configlog;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.runtime.config.replication.ConfigContext;
import io.leglock.runtime.config.replication.ConfigLease;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.runtime.config.replication.ReportedConfigVersion;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The venues that have reported a config in the nodes' history since the last cold start. Nodes
 * that were all rolled back agree with each other, so only a venue can show that they were. Nodes
 * share this set, and it is lost only when they all restart.
 */
final class VenueReports {
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ConfigContext context;
  private final ConfigStore store;
  private final BitSet verifiedVenues = new BitSet();
  private final long deadlineNs;
  private long nextPollNs;

  VenueReports(ConfigContext context, long startNs) {
    this.context = context;
    store = context.store();
    deadlineNs = startNs + ConfigLease.EXPIRY_WAIT.toNanos();
    store.setAwaitingVenues(true);
  }

  void addReport(int venue, ConfigVersion version) {
    if (store.getRecord().containsVersion(version)) {
      verifiedVenues.set(venue);
    } else {
      store.addReportedVersion(new ReportedConfigVersion(NameFormat.VENUE.format(venue), version));
    }
  }

  void addVenues(BitSet venues) {
    verifiedVenues.or(venues);
  }

  BitSet getVerifiedVenues() {
    return verifiedVenues;
  }

  /**
   * Returns a venue that may be the only one to know of a lost name. A closed venue counts only if
   * all are closed, since it trades under no name that the open ones have not seen.
   */
  OptionalInt findVenueThatBlocksNames(long nowMs) {
    IntPredicate isOpen = venue -> store.getPolicy().getSchedule(venue).isOpen(nowMs);
    boolean hasOpenVenue =
        IntStream.range(0, store.getTopology().catalog().venueCount()).anyMatch(isOpen);
    return listUnverifiedVenues().filter(venue -> !hasOpenVenue || isOpen.test(venue)).findFirst();
  }

  private IntStream listUnverifiedVenues() {
    Catalog catalog = store.getTopology().catalog();
    return IntStream.range(0, catalog.venueCount())
        .filter(venue -> !verifiedVenues.get(venue))
        .filter(venue -> catalog.manifest().getVenue(venue).status() != TradingStatus.RETIRED);
  }

  /**
   * Withholds the node's lease while an unverified venue may still take locks under a lease of
   * earlier nodes. A venue's own next poll may be late, or go to a node that this one cannot reach.
   */
  void pollUnverifiedVenues(long nowNs) {
    if (!store.isAwaitingVenues()) {
      return;
    }
    if (nowNs >= deadlineNs || listUnverifiedVenues().findAny().isEmpty()) {
      store.setAwaitingVenues(false);
    } else if (nowNs >= nextPollNs) {
      nextPollNs = nowNs + POLL_INTERVAL_NS;
      listUnverifiedVenues()
          .forEach(
              venue -> context.sendPoll(Address.ofVenue(venue), /* requestsText= */ false, nowNs));
    }
  }
}
