package io.leglock.storage.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The bytes of a segment: a header, then one frame for each sync. Integers are little-endian.
 *
 * <pre>
 * header: magic "LGLK" (4) | version (4) | label hash + segment number (8) | CRC32C of these (4)
 *         | salt (8) | CRC32C of all these (4)
 * frame:  marker (8) | CRC32C of the rest (4) | end flag (1 bit), payload length (31 bits) | payload
 * </pre>
 *
 * <p>The marker is a function of the segment number and the frame's offset, so neither zeros nor
 * the frames of a recycled file are valid, and a scan can find the frames behind a damaged one. The
 * random salt keeps a record from imitating a marker. A header of version 2 ends before it.
 */
final class SegmentFormat {
  static final int HEADER_BYTES = 32;
  static final long NO_SALT = 0;
  static final int FRAME_HEADER_BYTES = 16;
  static final int MAX_PAYLOAD_BYTES = 256 << 20;

  private static final int MAGIC = 0x4B4C474C;
  private static final int UNLABELLED_VERSION = 1;
  private static final int UNSALTED_VERSION = 2;
  private static final int VERSION = 3;
  private static final int VERSION_OFFSET = 4;
  private static final int HEADER_CHECKSUM_OFFSET = 16;
  private static final int SALT_OFFSET = 20;
  private static final int FRAME_CHECKSUM_OFFSET = 8;
  private static final int FRAME_LENGTH_OFFSET = 12;
  private static final int END_FLAG = 1 << 31;
  private static final long MARKER_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private SegmentFormat() {}

  static byte[] encodeHeader(FileLabel label, long segment, long salt) {
    long identifier = label.computeHash() + segment;
    if (salt == NO_SALT) {
      return encodeFields(UNSALTED_VERSION, identifier);
    }
    byte[] header = new byte[HEADER_BYTES];
    ByteBuffer view = wrapBytes(header).put(encodeFields(VERSION, identifier)).putLong(salt);
    view.putInt(computeChecksum(header, 0, view.position()));
    return header;
  }

  static int getHeaderBytes(long salt) {
    return salt == NO_SALT ? SALT_OFFSET : HEADER_BYTES;
  }

  /** Returns the salt, if {@code bytes} start with a header of {@code segment} of {@code label}. */
  static OptionalLong findSalt(byte[] bytes, FileLabel label, long segment) {
    ByteBuffer view = wrapBytes(Arrays.copyOf(bytes, HEADER_BYTES));
    long salt = view.getInt(VERSION_OFFSET) == VERSION ? view.getLong(SALT_OFFSET) : NO_SALT;
    return hasPrefix(bytes, encodeHeader(label, segment, salt))
        ? OptionalLong.of(salt)
        : OptionalLong.empty();
  }

  static boolean hasPrefix(byte[] bytes, byte[] prefix) {
    return Arrays.equals(bytes, 0, Math.min(bytes.length, prefix.length), prefix, 0, prefix.length);
  }

  /** Returns the header of format version 1, whose frames are those of the current version. */
  static byte[] encodeUnlabelledHeader(long segment) {
    return encodeFields(UNLABELLED_VERSION, segment);
  }

  /**
   * Returns the salt. A later version is not reported as corruption, because the owner discards a
   * corrupt log.
   */
  static long validateHeader(byte[] header, FileLabel label, long segment, String file)
      throws IOException {
    OptionalLong salt = findSalt(header, label, segment);
    if (salt.isPresent()) {
      return salt.getAsLong();
    }
    ByteBuffer view = wrapBytes(header);
    if (header.length < SALT_OFFSET
        || hasPrefix(header, encodeFields(VERSION, label.computeHash() + segment))
        || view.getInt(HEADER_CHECKSUM_OFFSET)
            != computeChecksum(header, 0, HEADER_CHECKSUM_OFFSET)) {
      throw new CorruptLogException(file, 0, "the segment header is invalid");
    }
    int version = view.getInt(VERSION_OFFSET);
    if (version < UNLABELLED_VERSION || version > VERSION) {
      throw new IOException(file + " has format version " + version + ": expected " + VERSION);
    }
    String problem =
        version != UNLABELLED_VERSION
            ? "belongs to another cluster, process or position"
            : "is of an earlier release, and is not beside that release's identity file";
    throw new CorruptLogException(
        file, problem + ": expected segment " + segment + " of " + label, /* isMisplaced= */ true);
  }

  private static byte[] encodeFields(int version, long identifier) {
    byte[] header = new byte[SALT_OFFSET];
    ByteBuffer view = wrapBytes(header).putInt(MAGIC).putInt(version).putLong(identifier);
    view.putInt(computeChecksum(header, 0, HEADER_CHECKSUM_OFFSET));
    return header;
  }

  /** Fills in the first {@link #FRAME_HEADER_BYTES} of {@code frame}, ahead of its payload. */
  static void writeFrameHeader(byte[] frame, int frameBytes, long marker, boolean isEnd) {
    ByteBuffer view = wrapBytes(frame).putLong(marker);
    view.putInt(FRAME_LENGTH_OFFSET, (frameBytes - FRAME_HEADER_BYTES) | (isEnd ? END_FLAG : 0));
    view.putInt(FRAME_CHECKSUM_OFFSET, computeChecksum(frame, FRAME_LENGTH_OFFSET, frameBytes));
  }

  /** Returns the size that the header of {@code frame} declares, or -1 if it is not a header. */
  static int readFrameBytes(byte[] frame, long expectedMarker) {
    ByteBuffer view = wrapBytes(frame);
    int payloadBytes = view.getInt(FRAME_LENGTH_OFFSET) & ~END_FLAG;
    boolean isHeader = view.getLong() == expectedMarker && payloadBytes <= MAX_PAYLOAD_BYTES;
    return isHeader ? FRAME_HEADER_BYTES + payloadBytes : -1;
  }

  static boolean hasValidChecksum(byte[] frame, int frameBytes) {
    return wrapBytes(frame).getInt(FRAME_CHECKSUM_OFFSET)
        == computeChecksum(frame, FRAME_LENGTH_OFFSET, frameBytes);
  }

  /** Splits the payload of a valid {@code frame} into its length-prefixed records. */
  static void readRecords(byte[] bytes, int start, int end, Consumer<Decoder> recordConsumer) {
    Decoder payload = new Decoder(bytes, start, end - start);
    while (payload.hasRemaining()) {
      int recordBytes = payload.readInt();
      recordConsumer.accept(new Decoder(bytes, payload.skipBytes(recordBytes), recordBytes));
    }
  }

  static boolean isEndFrame(byte[] frame) {
    return (wrapBytes(frame).getInt(FRAME_LENGTH_OFFSET) & END_FLAG) != 0;
  }

  static long computeMarker(long segment, long salt, long offset) {
    return (segment + 1) * MARKER_MULTIPLIER + salt + offset;
  }

  static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int computeChecksum(byte[] bytes, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    return (int) checksum.getValue();
  }
}
