package io.leglock.gateway.fix;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits a stream into messages by BodyLength(9), which it checks before it buffers the body.
 * Garbled bytes are skipped up to the next BeginString(8), and give an empty message.
 */
public final class FixFrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_BODY_BYTES = 16_384;
  private static final int MAX_LENGTH_DIGITS = 9;
  private static final char DELIMITER = '\001';
  private static final int TRAILER_BYTES = "10=000\001".length();
  private static final Pattern ANY_BEGIN_STRING = Pattern.compile("8=(FIXT?\\.\\d\\.\\d)\0019=");
  private static final ByteBuf MESSAGE_START = wrapText("8=FIX");
  private static final ByteBuf PREFIX = wrapText("8=FIX.4.4\0019=");
  private static final ByteBuf NEXT_MESSAGE = wrapText("\0018=FIX.4.4\0019=");
  private static final ByteBuf TRAILER_START = wrapText("\00110=");

  int getHeldBytes() {
    return internalBuffer().capacity();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    int prefixBytes = PREFIX.readableBytes();
    if (in.readableBytes() <= prefixBytes + MAX_LENGTH_DIGITS) {
      return;
    }
    if (!hasBytesAt(in, in.readerIndex(), PREFIX)) {
      Matcher other =
          ANY_BEGIN_STRING.matcher(
              in.toString(in.readerIndex(), prefixBytes + 1, StandardCharsets.US_ASCII));
      if (other.lookingAt()) {
        throw new CorruptedFrameException(
            "BeginString(8) is " + other.group(1) + ": expected FIX.4.4");
      }
      skipGarbledBytes(in, out);
      return;
    }
    int lengthIndex = in.readerIndex() + prefixBytes;
    int digitCount = in.bytesBefore(lengthIndex, MAX_LENGTH_DIGITS + 1, (byte) DELIMITER);
    if (digitCount < 1 || in.forEachByte(lengthIndex, digitCount, Character::isDigit) >= 0) {
      skipGarbledBytes(in, out);
      return;
    }
    int bodyBytes =
        Integer.parseInt(in.toString(lengthIndex, digitCount, StandardCharsets.US_ASCII));
    if (bodyBytes > MAX_BODY_BYTES) {
      throw new CorruptedFrameException(
          "BodyLength(9) " + bodyBytes + " is outside 0 to " + MAX_BODY_BYTES);
    }
    int messageBytes = prefixBytes + digitCount + 1 + bodyBytes + TRAILER_BYTES;
    if (in.readableBytes() < messageBytes) {
      // After a length that is too large, the rest of the body would never arrive.
      if (ByteBufUtil.indexOf(NEXT_MESSAGE, in) >= 0) {
        skipGarbledBytes(in, out);
      }
    } else if (hasBytesAt(in, lengthIndex + digitCount + bodyBytes, TRAILER_START)
        && in.getByte(in.readerIndex() + messageBytes - 1) == DELIMITER) {
      out.add(in.readCharSequence(messageBytes, StandardCharsets.ISO_8859_1).toString());
    } else {
      skipGarbledBytes(in, out);
    }
  }

  private static void skipGarbledBytes(ByteBuf in, List<Object> out) {
    int startIndex = ByteBufUtil.indexOf(MESSAGE_START, in.skipBytes(1));
    // The last bytes may be an incomplete BeginString.
    in.readerIndex(startIndex >= 0 ? startIndex : in.writerIndex() - MESSAGE_START.readableBytes());
    out.add("");
  }

  private static boolean hasBytesAt(ByteBuf in, int index, ByteBuf expected) {
    return ByteBufUtil.equals(in, index, expected, 0, expected.readableBytes());
  }

  private static ByteBuf wrapText(String text) {
    return Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.US_ASCII));
  }
}
