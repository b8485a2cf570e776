package io.leglock.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * Converts between one feed position for each shard and a checksummed, URL-safe string. Version 2
 * has a checksum of the cluster ID. Version 1, of releases up to 0.3.0, fits any cluster. It serves
 * the gateways too, and is not a stable API.
 */
public final class FeedCursor {
  private static final int VERSION = 2;
  private static final int VERSION_WITHOUT_CLUSTER = 1;

  private final Encoder out = new Encoder();
  private final CRC32C checksum = new CRC32C();
  private final long clusterChecksum;

  /** Creates a formatter for one thread. */
  public FeedCursor(String clusterId) {
    byte[] clusterBytes = clusterId.getBytes(UTF_8);
    clusterChecksum = computeChecksum(clusterBytes, clusterBytes.length);
  }

  public String formatPositions(long[] positions) {
    return encodeCursor(VERSION, clusterChecksum, positions);
  }

  static String formatPositions(String clusterId, long[] positions) {
    return new FeedCursor(clusterId).formatPositions(positions);
  }

  public static long[] parsePositions(String cursor, String clusterId, int shardCount) {
    long[] positions = cursor.isEmpty() ? new long[shardCount] : decodePositions(cursor, clusterId);
    if (positions.length != shardCount) {
      throw new RequestFailedException(
          ErrorCode.INVALID,
          "cursor \"%.80s\" is not a feed cursor of a cluster with %d shards"
              .formatted(cursor, shardCount));
    }
    return positions;
  }

  /** Returns no position if {@code cursor} is damaged. */
  private static long[] decodePositions(String cursor, String clusterId) {
    FeedCursor format = new FeedCursor(clusterId);
    long expectedChecksum = format.clusterChecksum;
    try {
      Decoder in = new Decoder(Base64.getUrlDecoder().decode(cursor));
      int version = in.readInt() == VERSION_WITHOUT_CLUSTER ? VERSION_WITHOUT_CLUSTER : VERSION;
      long clusterChecksum = version == VERSION ? in.readLong() : expectedChecksum;
      long[] positions =
          in.readList(Decoder::readLong).stream().mapToLong(Long::longValue).toArray();
      // Encoding again checks the version and the checksum.
      if (!format.encodeCursor(version, clusterChecksum, positions).equals(cursor)) {
        return new long[0];
      }
      if (clusterChecksum != expectedChecksum) {
        throw new RequestFailedException(
            ErrorCode.INVALID,
            "cursor \"%.80s\" is from another cluster than %s".formatted(cursor, clusterId));
      }
      return positions;
    } catch (IllegalArgumentException | MalformedDataException e) {
      return new long[0];
    }
  }

  private String encodeCursor(int version, long storedChecksum, long[] positions) {
    out.clear().writeInt(version);
    if (version == VERSION) {
      out.writeLong(storedChecksum);
    }
    out.writeInt(positions.length);
    for (long position : positions) {
      out.writeLong(position);
    }
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(
            out.writeLong(computeChecksum(out.getBuffer(), out.getLength())).toByteArray());
  }

  private long computeChecksum(byte[] bytes, int length) {
    checksum.reset();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
