package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;

/**
 * The payload of a group file's record: a final group, then the two keys that order the feed. A
 * record of release 0.1.0 has no keys. Those records precede all others and have no trade date, so
 * their index in the file is their position.
 *
 * @param position how many outcomes the shard logged before this one, over all trade dates
 * @param maxDecidedAtMs the latest decision time up to this position, which a clock that steps back
 *     does not lower
 * @param byteCount the size of the payload
 */
public record ArchivedGroup(
    FinalGroup finalGroup, long position, long maxDecidedAtMs, int byteCount) {
  /** Writes the keys as differences from the group's own fields, which take about two bytes. */
  public static void writeKeys(Encoder out, long positionMinusSequence, long maxMinusDecidedAtMs) {
    out.writeSignedLong(positionMinusSequence).writeLong(maxMinusDecidedAtMs);
  }

  /** Decodes the whole payload of the record with index {@code recordIndex} in its file. */
  public static ArchivedGroup decode(Decoder payload, long recordIndex) {
    int byteCount = payload.getRemainingByteCount();
    return decodeKeys(FinalGroup.decode(payload), payload, recordIndex, byteCount);
  }

  /**
   * Like {@link #decode}, but the result has no fills, and the time does not grow with their count.
   * It does not advance {@code payload}.
   */
  static ArchivedGroup decodeWithoutFills(Decoder payload, long recordIndex) {
    byte[] buffer = payload.getBuffer();
    int byteCount = payload.getRemainingByteCount();
    Decoder in = new Decoder(buffer, payload.getPosition(), byteCount);
    FinalGroup group =
        new FinalGroup(in.readLong(), Group.decode(in), Outcome.decodeWithoutFills(in));
    if (group.outcome().provenance() != null) {
      in.skipBytes(findKeysOffset(payload) - in.getPosition());
    }
    return decodeKeys(group, in, recordIndex, byteCount);
  }

  /** Returns the position of a record that has keys, without advancing {@code payload}. */
  static long decodePosition(Decoder payload) {
    Decoder in =
        new Decoder(payload.getBuffer(), payload.getPosition(), payload.getRemainingByteCount());
    long sequence = in.readLong();
    in.skipBytes(findKeysOffset(payload) - in.getPosition());
    return sequence + in.readSignedLong();
  }

  /** The keys are the last two varints, and only a varint's last byte is non-negative. */
  private static int findKeysOffset(Decoder payload) {
    int keysOffset = payload.getPosition() + payload.getRemainingByteCount();
    for (int keyCount = 0; keyCount < 2; keyCount++) {
      do {
        keysOffset--;
      } while (payload.getBuffer()[keysOffset - 1] < 0);
    }
    return keysOffset;
  }

  private static ArchivedGroup decodeKeys(
      FinalGroup group, Decoder keys, long recordIndex, int byteCount) {
    Provenance provenance = group.outcome().provenance();
    return provenance == null
        ? new ArchivedGroup(group, recordIndex, 0, byteCount)
        : new ArchivedGroup(
            group,
            group.sequence() + keys.readSignedLong(),
            provenance.decidedAtMs() + keys.readLong(),
            byteCount);
  }
}
