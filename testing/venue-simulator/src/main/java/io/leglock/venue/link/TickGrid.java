package io.leglock.venue.link;

import io.leglock.protocol.actor.Actor;

/**
 * The instants, {@code tickNs} apart, at which a venue delivers messages.
 *
 * @param phaseNs random for each venue, so that the venues of one host are not synchronized
 */
record TickGrid(int tickNs, long phaseNs) {

  /** Returns the first tick at or after {@code timeNs}. Preserves {@link Actor#NO_DEADLINE}. */
  long roundUp(long timeNs) {
    return timeNs == Actor.NO_DEADLINE ? timeNs : timeNs + Math.floorMod(phaseNs - timeNs, tickNs);
  }
}
