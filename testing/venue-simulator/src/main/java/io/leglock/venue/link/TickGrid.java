package io.leglock.venue.link;

import io.leglock.protocol.actor.Actor;

/** The instants, one tick apart, at which a venue delivers messages. */
final class TickGrid {
  private final long phaseNs;
  private int tickNs;

  /** {@code phaseNs} is random for each venue, so that those of one host are not synchronized. */
  TickGrid(int tickNs, long phaseNs) {
    this.tickNs = tickNs;
    this.phaseNs = phaseNs;
  }

  int getTickNs() {
    return tickNs;
  }

  /** The instants of every tick include {@code phaseNs}. */
  void setTickNs(int newTickNs) {
    tickNs = newTickNs;
  }

  /** Returns the first tick at or after {@code timeNs}. Preserves {@link Actor#NO_DEADLINE}. */
  long roundUp(long timeNs) {
    return timeNs == Actor.NO_DEADLINE ? timeNs : timeNs + Math.floorMod(phaseNs - timeNs, tickNs);
  }
}
