package io.leglock.transport;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Extracts checked frames from a byte stream. The connections of one event loop share it. */
final class FrameReader {
  private final byte[] sharedPayload;

  FrameReader() {
    this(256 * 1024);
  }

  private FrameReader(int sharedByteCount) {
    sharedPayload = new byte[sharedByteCount];
  }

  /** Like {@link #readFrame}, for the first frame of a connection, on any thread. */
  static @Nullable Decoder readHandshakeFrame(ByteBuf input) {
    return new FrameReader(0).readFrame(input, Handshake.MAX_FRAME_BYTES);
  }

  /**
   * Consumes the next frame of {@code input}.
   *
   * @return its payload, valid until the next call, or null if the frame is incomplete
   */
  @Nullable Decoder readFrame(ByteBuf input, int maxFrameBytes) {
    if (input.readableBytes() < FrameWriter.HEADER_BYTES) {
      return null;
    }
    long declaredLength = input.getUnsignedInt(input.readerIndex());
    if (declaredLength > maxFrameBytes) {
      throw new LinkException(
          LinkError.OVERSIZED_FRAME,
          "frame length " + declaredLength + " exceeds " + maxFrameBytes + " bytes");
    }
    if (input.readableBytes() < FrameWriter.HEADER_BYTES + declaredLength) {
      return null;
    }
    int length = input.readInt();
    int expectedChecksum = input.readInt();
    byte[] payload = length <= sharedPayload.length ? sharedPayload : new byte[length];
    input.readBytes(payload, 0, length);
    int checksum = FrameWriter.computeChecksum(payload, 0, length);
    if (checksum != expectedChecksum) {
      throw new MalformedDataException(
          "frame checksum is %08x: expected %08x".formatted(checksum, expectedChecksum));
    }
    return new Decoder(payload, 0, length);
  }
}
