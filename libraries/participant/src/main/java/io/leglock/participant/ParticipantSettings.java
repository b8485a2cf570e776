package io.leglock.participant;

/**
 * The resource limits of a {@link Participant}.
 *
 * @param maxOpenLocks the lock count at which the venue refuses RESERVE
 * @param segmentBytes the ledger bytes between checkpoints, which bound what a restart reads
 */
public record ParticipantSettings(int maxOpenLocks, long segmentBytes) {
  public static final ParticipantSettings DEFAULT = new ParticipantSettings(65_536, 16L << 20);

  public ParticipantSettings {
    if (maxOpenLocks < 1 || segmentBytes < 1) {
      throw new IllegalArgumentException(
          "maxOpenLocks "
              + maxOpenLocks
              + " and segmentBytes "
              + segmentBytes
              + " must be positive");
    }
  }
}
