package io.leglock.participant;

import io.leglock.protocol.message.session.ReplayRequest;

/**
 * The resource limits of a {@link Participant}.
 *
 * @param maxOpenLocks the lock count at which the venue refuses RESERVE
 * @param segmentBytes the ledger bytes between checkpoints, which bound what a restart reads
 * @param pageGroupCount the most groups that a shard scans for the first page of a replay or a
 *     backfill
 * @param minReplayPageCount the pages that a replay applies before its rest can become a backfill.
 *     Those normally end the restored locks, and show a ledger from an abandoned history.
 */
public record ParticipantSettings(
    int maxOpenLocks, long segmentBytes, int pageGroupCount, int minReplayPageCount) {
  public static final ParticipantSettings DEFAULT = new ParticipantSettings(65_536, 16L << 20);

  public ParticipantSettings {
    if (maxOpenLocks < 1 || segmentBytes < 1 || pageGroupCount < 1 || minReplayPageCount < 1) {
      throw new IllegalArgumentException(
          "maxOpenLocks %d, segmentBytes %d, pageGroupCount %d and minReplayPageCount %d must be positive"
              .formatted(maxOpenLocks, segmentBytes, pageGroupCount, minReplayPageCount));
    }
  }

  public ParticipantSettings(int maxOpenLocks, long segmentBytes) {
    this(maxOpenLocks, segmentBytes, ReplayRequest.MAX_SCANNED_COUNT, 16);
  }
}
