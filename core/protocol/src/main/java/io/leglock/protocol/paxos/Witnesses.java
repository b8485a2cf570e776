package io.leglock.protocol.paxos;

/**
 * Assigns each venue the witness that stores its abort intents for one-venue groups. Safety needs
 * shards and venues to agree on it, so it depends only on the venue count at the cluster's
 * creation.
 */
public final class Witnesses {
  /** The witness of a venue that was the only one when its cluster was created. */
  public static final int NONE = -1;

  private Witnesses() {}

  /** Returns the index of the witness of {@code venue}, or {@link #NONE}. */
  public static int findWitness(int venue, int initialVenueCount) {
    if (venue == 0 && initialVenueCount == 1) {
      return NONE;
    }
    return venue == 0 ? 1 : venue - 1;
  }
}
