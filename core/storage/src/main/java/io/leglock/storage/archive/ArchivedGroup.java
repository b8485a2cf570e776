package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Provenance;

/**
 * The payload of a group file's record: a final group, then the two keys that order the feed. A
 * record of release 0.1.0 has no keys. Those records precede all others and have no trade date, so
 * their index in the file is their position.
 *
 * @param position how many outcomes the shard logged before this one, over all trade dates
 * @param maxDecidedAtMs the latest decision time up to this position, which a clock that steps back
 *     does not lower
 */
public record ArchivedGroup(FinalGroup finalGroup, long position, long maxDecidedAtMs) {
  /** Writes the keys as differences from the group's own fields, which take about two bytes. */
  public static void writeKeys(Encoder out, long positionMinusSequence, long maxMinusDecidedAtMs) {
    out.writeSignedLong(positionMinusSequence).writeLong(maxMinusDecidedAtMs);
  }

  /** Decodes the whole payload of the record with index {@code recordIndex} in its file. */
  public static ArchivedGroup decode(Decoder payload, long recordIndex) {
    FinalGroup group = FinalGroup.decode(payload);
    Provenance provenance = group.outcome().provenance();
    return provenance == null
        ? new ArchivedGroup(group, recordIndex, 0)
        : new ArchivedGroup(
            group,
            group.sequence() + payload.readSignedLong(),
            provenance.decidedAtMs() + payload.readLong());
  }
}
