package io.leglock.runtime.http;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.message.client.ErrorCode;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request and its response: reading the body, complete, started, answered. */
final class Exchange {
  /** Covers this object, the parsed group and an outcome or an error. */
  private static final int BASE_BYTES = 3 * 1024;

  /** A query parameter of two characters becomes a map entry, a list and two strings. */
  private static final int BYTES_PER_URI_CHARACTER = 64;

  private final int fixedBytes;
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private final boolean headOnly;
  private final RequestRouter router;
  private final AccessPolicy matchedPolicy;
  private RequestRouter.Match match;
  private boolean keepAlive;
  private boolean continueExpected;
  private boolean complete;
  private long arrivalNs;
  private @Nullable CompletableFuture<ApiResponse> response;

  Exchange(HttpRequest head, RequestRouter router) {
    fixedBytes = BASE_BYTES + BYTES_PER_URI_CHARACTER * head.uri().length();
    headOnly = head.method().equals(HttpMethod.HEAD);
    this.router = router;
    matchedPolicy = router.getPolicy();
    match = router.matchRequest(head);
    if (head.decoderResult().isSuccess()) {
      keepAlive = HttpUtil.isKeepAlive(head);
      continueExpected = HttpUtil.is100ContinueExpected(head);
      checkBodySize(HttpUtil.getContentLength(head, 0L));
    }
  }

  /** Consumes the head or a part of the body. */
  void readPart(HttpObject part, long partArrivalNs) {
    arrivalNs = partArrivalNs;
    if (part.decoderResult().isFailure()) {
      failRequest(
          ProblemException.ofInvalid(
              "malformed HTTP: " + part.decoderResult().cause().getMessage()));
    } else if (part instanceof HttpContent content) {
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
      complete = part instanceof LastHttpContent;
      checkBodySize(body.size());
    }
  }

  /** Estimates the memory of this exchange. The body's buffer grows by doubling. */
  int getHeldBytes() {
    return fixedBytes + 2 * body.size();
  }

  /** Returns the name of the request's token, or null if none was verified. */
  @Nullable String findTokenName() {
    return match.route().access() == Route.Access.PUBLIC ? null : match.grant().name();
  }

  /** Answers with OVERLOADED, and then closes the connection. */
  void refuseConnection(String detail) {
    failRequest(
        RequestRouter.markNotLookedUp(
            new ProblemException(ErrorCode.OVERLOADED, detail), match.route()));
  }

  boolean isRequestComplete() {
    return complete;
  }

  boolean isKeepAlive() {
    return keepAlive;
  }

  boolean isConcurrent() {
    return match.route().concurrent();
  }

  /** Returns whether later submissions must wait, as they do for a change of the kill switch. */
  boolean isBarrier() {
    return !isConcurrent() && !match.route().method().equals(HttpMethod.GET);
  }

  /** Returns true once if the client waits for status 100 before it sends the body. */
  boolean takeContinueExpectation() {
    boolean expected = continueExpected && !complete;
    continueExpected = false;
    return expected;
  }

  /** Starts the handler if it can start and has not. {@code onAnswered} runs on any thread. */
  void startHandler(Runnable onAnswered) {
    if (complete && response == null) {
      response =
          router.refreshMatch(match, matchedPolicy).startHandler(body.toByteArray(), arrivalNs);
      body = new ByteArrayOutputStream(0);
      var unused = response.thenRun(onAnswered);
    }
  }

  boolean isHandlerRunning() {
    return response != null && !response.isDone();
  }

  /** Returns null unless the response is ready and is a stream. */
  @Nullable ResponseStream startStream(SocketChannel channel) {
    return response == null || !response.isDone() || headOnly
        ? null
        : response.join().startStream(channel);
  }

  @Nullable FullHttpResponse findResponse() {
    if (response == null || !response.isDone()) {
      return null;
    }
    FullHttpResponse httpResponse = response.join().toHttpResponse(!headOnly);
    httpResponse
        .headers()
        .add(
            HttpHeaderNames.CONNECTION,
            keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    return httpResponse;
  }

  private void checkBodySize(long byteCount) {
    int maxBodyBytes = match.route().maxBodyBytes();
    if (byteCount > maxBodyBytes) {
      failRequest(
          new ProblemException(
              413,
              "TOO_LARGE",
              "the body has " + byteCount + " bytes or more: expected at most " + maxBodyBytes));
    }
  }

  /** The rest of the request is not parsed, so the connection cannot carry another one. */
  private void failRequest(ProblemException problem) {
    match = RequestRouter.Match.ofError(problem.toResponse());
    keepAlive = false;
    complete = true;
  }
}
