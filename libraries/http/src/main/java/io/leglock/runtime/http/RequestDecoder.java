package io.leglock.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;
import java.util.List;

/** Limits the number of headers, each of which costs far more memory than its text. */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_HEADER_COUNT = 100;

  /** The memory of the largest request line and headers. */
  private static final int MAX_HEAD_BYTES = 32 * 1024;

  private int headerCount;
  private boolean hasPartialHead;

  /** Returns the memory of the input that is not yet part of an {@link Exchange}. */
  int getHeldBytes() {
    return internalBuffer().capacity() + (hasPartialHead ? MAX_HEAD_BYTES : 0);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> parts)
      throws Exception {
    super.decode(context, input, parts);
    hasPartialHead &= parts.isEmpty();
  }

  @Override
  protected HttpMessage createMessage(String[] requestLine) throws Exception {
    headerCount = 0;
    hasPartialHead = true;
    return super.createMessage(requestLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > MAX_HEADER_COUNT) {
      throw new IllegalArgumentException(
          "the request has more than " + MAX_HEADER_COUNT + " headers");
    }
    return super.splitHeaderName(line, start, length);
  }
}
