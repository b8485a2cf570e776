package io.leglock.runtime.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The last response of a connection, whose body has no set end. Its status is open until the first
 * write. Only the connection's event loop may use it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class ResponseStream {
  private final SocketChannel channel;
  private final String contentType;
  private final CompletableFuture<Void> closeFuture = new CompletableFuture<>();
  private Runnable writabilityListener = () -> {};
  private boolean hasHead;
  private boolean isEnded;

  ResponseStream(SocketChannel channel, String contentType) {
    this.channel = channel;
    this.contentType = contentType;
    channel.closeFuture().addListener(closed -> closeFuture.complete(null));
  }

  public ScheduledExecutorService getEventLoop() {
    return channel.eventLoop();
  }

  /** Completes on the event loop. */
  public CompletableFuture<Void> getCloseFuture() {
    return closeFuture;
  }

  public boolean isWritable() {
    return channel.isWritable();
  }

  public void setWritabilityListener(Runnable listener) {
    writabilityListener = listener;
  }

  /** Sends a part of the body, under status 200. */
  public void writeBytes(byte[] bytes) {
    if (isEnded) {
      return;
    } else if (!hasHead) {
      hasHead = true;
      HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      ApiResponse.addHeaders(head, contentType)
          .add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED)
          .add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
      channel.write(head);
    }
    channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)));
  }

  /** Ends the body with {@code lastBytes}. If nothing is written yet, sends {@code error}. */
  public void endWithError(ApiResponse error, byte[] lastBytes) {
    if (isEnded) {
      return;
    }
    Object lastMessage = LastHttpContent.EMPTY_LAST_CONTENT;
    if (hasHead) {
      writeBytes(lastBytes);
    } else {
      HttpResponse response = error.toHttpResponse(/* includeBody= */ true);
      response.headers().add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
      lastMessage = response;
    }
    isEnded = true;
    channel.writeAndFlush(lastMessage).addListener(written -> channel.shutdownOutput());
  }

  boolean isEnded() {
    return isEnded;
  }

  void onWritabilityChange() {
    writabilityListener.run();
  }
}
