package io.leglock.gateway.fix;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Splits a stream into messages by BodyLength(9), which it checks before it buffers the body. */
public final class FixFrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_BODY_BYTES = 16_384;
  private static final int MAX_LENGTH_DIGITS = 9;
  private static final char DELIMITER = '\001';
  private static final int TRAILER_BYTES = "10=000\001".length();
  private static final ByteBuf PREFIX =
      Unpooled.wrappedBuffer("8=FIX.4.4\0019=".getBytes(StandardCharsets.US_ASCII));

  int getHeldBytes() {
    return internalBuffer().capacity();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    int prefixBytes = PREFIX.readableBytes();
    if (in.readableBytes() <= prefixBytes + MAX_LENGTH_DIGITS) {
      return;
    }
    if (!ByteBufUtil.equals(in, in.readerIndex(), PREFIX, 0, prefixBytes)) {
      throw new CorruptedFrameException("expected BeginString(8)=FIX.4.4, then BodyLength(9)");
    }
    int lengthIndex = in.readerIndex() + prefixBytes;
    int digitCount = in.bytesBefore(lengthIndex, MAX_LENGTH_DIGITS + 1, (byte) DELIMITER);
    int bodyBytes =
        digitCount < 1
            ? -1
            : Integer.parseInt(in.toString(lengthIndex, digitCount, StandardCharsets.US_ASCII));
    if (bodyBytes < 0 || bodyBytes > MAX_BODY_BYTES) {
      throw new CorruptedFrameException(
          "BodyLength(9) " + bodyBytes + " is outside 0 to " + MAX_BODY_BYTES);
    }
    int messageBytes = prefixBytes + digitCount + 1 + bodyBytes + TRAILER_BYTES;
    if (in.readableBytes() >= messageBytes) {
      out.add(in.readCharSequence(messageBytes, StandardCharsets.ISO_8859_1).toString());
    }
  }
}
