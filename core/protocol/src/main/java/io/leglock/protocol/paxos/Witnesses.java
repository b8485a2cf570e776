package io.leglock.protocol.paxos;

/**
 * Assigns each venue the witness that stores its abort intents for one-venue groups. A witness
 * never changes, except that venue 0 gains one when its cluster gets a second venue.
 */
public final class Witnesses {
  /** The witness of the only venue of a cluster. */
  public static final int NONE = -1;

  private Witnesses() {}

  /** Returns the index of the witness of {@code venue}, or {@link #NONE}. */
  public static int findWitness(int venue, int venueCount) {
    if (venue == 0 && venueCount == 1) {
      return NONE;
    }
    return venue == 0 ? 1 : venue - 1;
  }
}
