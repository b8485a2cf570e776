package io.leglock.sdk;

import io.leglock.participant.Liquidity;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.market.MarketTable;
import io.leglock.runtime.config.VenueConfig;

/**
 * What a venue implements: its order books. {@link VenueHost} runs everything else, and calls every
 * method on the engine's thread. No method may block, and an exception stops the process.
 */
public interface Venue extends Liquidity {
  /** Opens books that hold no lock. The SDK then restores the ledger's open locks in them. */
  interface Factory {
    Venue openVenue(VenueSetup setup);
  }

  /** Receives the venue's settings, at the start and after each change. */
  default void updateSettings(VenueConfig settings, long nowNs) {}

  /** Runs after each batch of calls, and returns the latest time at which it must run again. */
  default long poll(long nowNs) {
    return Actor.NO_DEADLINE;
  }

  /**
   * Receives this venue's instruments before the first {@link #restore}, and after each config
   * change. {@code instruments.findInstrument(leg.symbol())} returns the instrument of a leg.
   */
  default void updateInstruments(MarketTable instruments, long nowNs) {}
}
