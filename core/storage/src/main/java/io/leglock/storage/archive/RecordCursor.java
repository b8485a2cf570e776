package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads consecutive records of a {@link GroupFile} through a buffer. */
final class RecordCursor {
  /** Has the contract of {@link FileAccess#readBytes}, but may stop at any record boundary. */
  interface ByteSource {
    int readBytes(long offset, byte[] bytes) throws IOException;
  }

  /** Above the largest record of a write-ahead log, so that every logged outcome can be stored. */
  static final int MAX_PAYLOAD_BYTES = 129 << 20;

  static final int SCAN_BUFFER_BYTES = 64 << 10;

  /** The varints of a length and a checksum. */
  private static final int MAX_FRAMING_BYTES = 10;

  private final RecordFormat format;
  private final ByteSource source;
  private byte[] buffer;
  private long bufferOffset;
  private Decoder in = new Decoder(new byte[0]);
  private long offset;

  RecordCursor(RecordFormat format, ByteSource source, long offset, int bufferBytes) {
    this.format = format;
    this.source = source;
    this.offset = offset;
    buffer = new byte[bufferBytes];
  }

  static RecordCursor openFile(RecordFormat format, ByteSource file) {
    return new RecordCursor(format, file, GroupFile.DATA_OFFSET, SCAN_BUFFER_BYTES);
  }

  /** Returns a cursor for {@link #parseRecord}. */
  static RecordCursor wrapRecords(RecordFormat format, byte[] records) {
    RecordCursor cursor = new RecordCursor(format, (offset, bytes) -> 0, 0, 0);
    cursor.buffer = records;
    cursor.in = new Decoder(records);
    return cursor;
  }

  /** Returns the file offset of the next record. */
  long getOffset() {
    return offset;
  }

  /** Returns the next payload, valid until the next call, or null if no valid record follows. */
  @Nullable Decoder readPayload() throws IOException {
    Decoder payload = in.hasRemaining() ? parseRecord() : null;
    while (payload == null) {
      bufferOffset = offset;
      int byteCount = source.readBytes(offset, buffer);
      in = new Decoder(buffer, 0, byteCount);
      payload = parseRecord();
      if (payload == null) {
        if (byteCount < buffer.length || !mayExceedBuffer()) {
          return null;
        }
        buffer = new byte[Math.min(buffer.length * 2, MAX_PAYLOAD_BYTES + MAX_FRAMING_BYTES)];
      }
    }
    return payload;
  }

  /**
   * Writes the record that was read last, which starts at {@code recordOffset}, as it is stored.
   */
  void copyBytes(long recordOffset, Encoder out) {
    out.writeRaw(buffer, (int) (recordOffset - bufferOffset), (int) (offset - recordOffset));
  }

  /**
   * Like {@link #readPayload}, but searches past invalid bytes for a record of up to 32 KiB. The
   * buffer must have at least {@link #SCAN_BUFFER_BYTES}.
   */
  @Nullable Decoder findPayload() throws IOException {
    Decoder payload = readPayload();
    for (boolean hasMoreBytes = true; payload == null && hasMoreBytes; ) {
      bufferOffset = offset;
      int byteCount = source.readBytes(offset, buffer);
      hasMoreBytes = byteCount == buffer.length;
      int scanBytes = hasMoreBytes ? byteCount / 2 : byteCount;
      offset += scanBytes;
      for (int start = 0; start < scanBytes && payload == null; start++) {
        in = new Decoder(buffer, start, Math.min(byteCount - start, SCAN_BUFFER_BYTES / 2));
        payload = parseRecord();
      }
      in = new Decoder(buffer, 0, 0);
    }
    return payload;
  }

  /** Returns whether the full buffer may hold only the start of a valid record. */
  private boolean mayExceedBuffer() {
    try {
      int length = new Decoder(buffer).readInt();
      return length <= MAX_PAYLOAD_BYTES && length + MAX_FRAMING_BYTES > buffer.length;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** Returns null if the record is invalid or extends past the buffer. */
  @Nullable Decoder parseRecord() {
    try {
      int length = in.readInt();
      int start = in.skipBytes(length);
      if (length == 0 || in.readLong() != format.computeChecksum(buffer, start, length)) {
        return null;
      }
      offset = bufferOffset + in.skipBytes(0);
      return new Decoder(buffer, start, length);
    } catch (MalformedDataException e) {
      return null;
    }
  }
}
