package io.leglock.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.Base64;
import java.util.zip.CRC32C;

/** Converts between one feed position for each shard and a checksummed, URL-safe string. */
final class FeedCursor {
  private static final int VERSION = 1;

  private FeedCursor() {}

  static String formatPositions(long[] positions) {
    Encoder out = new Encoder().writeInt(VERSION).writeInt(positions.length);
    for (long position : positions) {
      out.writeLong(position);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(out.toByteArray());
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(out.writeLong(checksum.getValue()).toByteArray());
  }

  static long[] parsePositions(String cursor, int shardCount) {
    long[] positions = cursor.isEmpty() ? new long[shardCount] : decodePositions(cursor);
    if (positions.length != shardCount) {
      throw new RequestFailedException(
          ErrorCode.INVALID,
          "cursor \"%.80s\" is not a feed cursor of a cluster with %d shards"
              .formatted(cursor, shardCount));
    }
    return positions;
  }

  /** Returns no position if {@code cursor} is damaged. */
  private static long[] decodePositions(String cursor) {
    try {
      Decoder in = new Decoder(Base64.getUrlDecoder().decode(cursor));
      in.readInt();
      long[] positions =
          in.readList(Decoder::readLong).stream().mapToLong(Long::longValue).toArray();
      // Formatting again checks the version and the checksum.
      return formatPositions(positions).equals(cursor) ? positions : new long[0];
    } catch (IllegalArgumentException | MalformedDataException e) {
      return new long[0];
    }
  }
}
