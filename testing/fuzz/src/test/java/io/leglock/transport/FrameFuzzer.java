package io.leglock.transport;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Fuzzes frame headers and the handshake. */
public final class FrameFuzzer {
  private static final FrameReader READER = new FrameReader();

  public static void fuzzerTestOneInput(byte[] input) {
    readHandshake(Unpooled.wrappedBuffer(input));
    // A fuzzer cannot guess a checksum, so the input is also given a valid header.
    readHandshake(
        Unpooled.buffer()
            .writeInt(input.length)
            .writeInt(FrameWriter.computeChecksum(input, 0, input.length))
            .writeBytes(input));
  }

  private static void readHandshake(ByteBuf stream) {
    try {
      Decoder payload = READER.readFrame(stream, Handshake.MAX_FRAME_BYTES);
      if (payload != null) {
        Handshake.decode(payload);
      } else if (stream.readerIndex() != 0) {
        throw new AssertionError("an incomplete frame consumed " + stream.readerIndex() + " bytes");
      }
    } catch (MalformedDataException | LinkException expected) {
      // Either one closes only this connection.
    }
  }
}
