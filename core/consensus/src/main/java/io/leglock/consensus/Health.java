package io.leglock.consensus;

/**
 * How well a replica would serve as leader. Every message between replicas carries its sender's.
 *
 * @param delayMicros the delay that the replica's thread and disk add; see {@link LaneDelay}
 */
public record Health(int delayMicros) {
  public static final Health BEST = new Health(0);

  /** A replica that should lead only if no other can. */
  public static final Health INELIGIBLE = new Health(1_000_000);

  /** An ineligible replica with an empty log, or with a state that it has yet to copy in full. */
  public static final Health INCOMPLETE = new Health(1_000_001);

  private static final int MARGIN_MICROS = 3_000;

  /** Returns whether the difference is worth a handover. Noise and a shared load are not. */
  public boolean isMuchWorseThan(Health other) {
    return delayMicros > 2 * other.delayMicros + MARGIN_MICROS;
  }
}
