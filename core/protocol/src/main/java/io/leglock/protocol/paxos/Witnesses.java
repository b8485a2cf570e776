package io.leglock.protocol.paxos;

import java.util.function.IntPredicate;

/**
 * Assigns each venue the witness that stores its abort intents for one-venue groups. A default
 * witness never changes, except that venue 0 gains one when its cluster gets a second venue. While
 * it is closed, the shard gives each new group another.
 */
public final class Witnesses {
  /** The witness of the only venue of a cluster. */
  public static final int NONE = -1;

  /** Stands for the result of {@link #findWitness}, where a group can have another witness. */
  public static final int DEFAULT = -2;

  private Witnesses() {}

  /** Returns {@code witness}, or for {@link #DEFAULT} that of {@code venue}. */
  public static int resolveWitness(int witness, int venue, int venueCount) {
    return witness == DEFAULT ? findWitness(venue, venueCount) : witness;
  }

  /**
   * Returns the witness of {@code venue} while its default one is closed: the next lower open
   * venue, else the highest, else {@link #NONE}.
   */
  public static int findSubstitute(int venue, int venueCount, IntPredicate isOpen) {
    for (int distance = 1; distance <= venueCount; distance++) {
      int candidate = Math.floorMod(Math.min(venue, venueCount) - distance, venueCount);
      if (candidate != venue && isOpen.test(candidate)) {
        return candidate;
      }
    }
    return NONE;
  }

  /** Returns the index of the witness of {@code venue}, or {@link #NONE}. */
  public static int findWitness(int venue, int venueCount) {
    if (venue == 0 && venueCount == 1) {
      return NONE;
    }
    return venue == 0 ? 1 : venue - 1;
  }
}
