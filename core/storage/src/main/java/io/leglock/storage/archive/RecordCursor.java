package io.leglock.storage.archive;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads consecutive records of a {@link GroupFile} through a buffer. */
final class RecordCursor {
  /** Has the contract of {@link FileAccess#readBytes}, but may stop at any record boundary. */
  interface ByteSource {
    int readBytes(long offset, byte[] bytes) throws IOException;
  }

  static final int MAX_PAYLOAD_BYTES = 16 << 20;
  static final int SCAN_BUFFER_BYTES = 64 << 10;

  /** The varints of a length and a checksum. */
  private static final int MAX_FRAMING_BYTES = 10;

  private final ByteSource source;
  private byte[] buffer;
  private long bufferOffset;
  private Decoder in = new Decoder(new byte[0]);
  private long offset;

  RecordCursor(ByteSource source, long offset, int bufferBytes) {
    this.source = source;
    this.offset = offset;
    buffer = new byte[bufferBytes];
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
        buffer = new byte[buffer.length * 2];
      }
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
  private @Nullable Decoder parseRecord() {
    try {
      int length = in.readInt();
      int start = in.skipBytes(length);
      if (length == 0 || in.readLong() != GroupFile.computeChecksum(buffer, start, length)) {
        return null;
      }
      offset = bufferOffset + in.skipBytes(0);
      return new Decoder(buffer, start, length);
    } catch (MalformedDataException e) {
      return null;
    }
  }
}
