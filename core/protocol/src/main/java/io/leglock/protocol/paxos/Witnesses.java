package io.leglock.protocol.paxos;

/**
 * Assigns each venue the witness that stores its abort intents for one-venue groups. Safety needs
 * shards and venues to agree on it, which they do because a cluster's venue count is fixed.
 */
public final class Witnesses {
  /** The witness in a cluster of one venue. */
  public static final int NONE = -1;

  private Witnesses() {}

  /** Returns the index of the witness of {@code venue}, or {@link #NONE}. */
  public static int findWitness(int venue, int venueCount) {
    if (venueCount == 1) {
      return NONE;
    }
    return venue == 0 ? 1 : venue - 1;
  }
}
