package io.leglock.runtime.http;

import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.tcp.ListenerQuota;
import io.leglock.runtime.tcp.ReadGate;
import io.leglock.transport.ClientQuotas;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. Pipelined submissions run concurrently, and responses leave in request
 * order. A client that gets too far ahead is not read, so TCP applies the back pressure.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final int MAX_PIPELINED_REQUESTS = 1_024;
  private static final int MAX_PIPELINED_BYTES = 4 << 20;

  private final Queue<Exchange> exchanges = new ArrayDeque<>();
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private final SocketChannel channel;
  private final ReadGate readGate;
  private final RequestDecoder decoder;
  private final ClientQuotas.ConnectionUsage usage;
  private final RequestRouter router;
  private final Metrics metrics;
  private final long idleTimeoutNs;

  /** The last of {@code exchanges}, while its request is incomplete. */
  private @Nullable Exchange partialExchange;

  /** The last unanswered request that later submissions must wait for. */
  private @Nullable Exchange lastBarrier;

  /** The response that takes the rest of the connection. */
  private @Nullable ResponseStream stream;

  private long exchangeBytes;
  private boolean discardingInput;
  private boolean inputEnded;
  private ChannelFuture lastWrite;
  private long lastProgressNs = System.nanoTime();
  private long lastUnsentBytes;

  HttpConnection(
      SocketChannel channel,
      RequestDecoder decoder,
      ClientQuotas.ConnectionUsage usage,
      RequestRouter router,
      Metrics metrics,
      Duration idleTimeout) {
    this.channel = channel;
    this.readGate = channel.pipeline().get(ReadGate.class);
    this.decoder = decoder;
    this.usage = usage;
    this.router = router;
    this.metrics = metrics;
    this.idleTimeoutNs = idleTimeout.toNanos();
    this.lastWrite = channel.newSucceededFuture();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    long periodNs = idleTimeoutNs / 4;
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::closeIfIdle, periodNs, periodNs, TimeUnit.NANOSECONDS);
    channel.closeFuture().addListener(closed -> timer.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (usage.isEvicted()) {
      return;
    }
    if (part instanceof HttpRequest head && !discardingInput) {
      partialExchange = new Exchange(head, router);
      exchanges.add(partialExchange);
      exchangeBytes += partialExchange.getHeldBytes();
      String tokenName = partialExchange.findTokenName();
      if (tokenName != null) {
        ListenerQuota.tryAdmitToken(channel, usage, tokenName)
            .ifPresent(partialExchange::refuseConnection);
      }
    }
    Exchange exchange = partialExchange;
    if (exchange == null) {
      return;
    }
    exchangeBytes -= exchange.getHeldBytes();
    exchange.readPart(part, readGate.getArrivalNs());
    exchangeBytes += exchange.getHeldBytes();
    if (exchange.isRequestComplete()) {
      partialExchange = null;
      lastProgressNs = System.nanoTime();
      discardingInput = !exchange.isKeepAlive();
      if (exchange.isBarrier()) {
        lastBarrier = exchange;
      }
      if (exchange.isConcurrent() && lastBarrier == null) {
        startHandler(exchange);
      }
      updateBackPressure();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    updateBackPressure();
    scheduleWrite();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    scheduleWrite();
    if (stream != null) {
      stream.onWritabilityChange();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      exchanges.removeIf(exchange -> !exchange.isRequestComplete());
      scheduleWrite();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    metrics.countEvent("http_connection_error");
    channel.close();
  }

  /** Responses that complete together share one task and one system call. */
  private void scheduleWrite() {
    if (writeScheduled.compareAndSet(false, true)) {
      channel.eventLoop().execute(this::writeResponses);
    }
  }

  private void writeResponses() {
    writeScheduled.set(false);
    while (!exchanges.isEmpty() && channel.isWritable() && tryWriteResponse(exchanges.element())) {
      Exchange answered = exchanges.remove();
      exchangeBytes -= answered.getHeldBytes();
      if (answered.equals(lastBarrier)) {
        lastBarrier = null;
        exchanges.stream().filter(Exchange::isConcurrent).forEach(this::startHandler);
      }
    }
    channel.flush();
    if (inputEnded && exchanges.isEmpty()) {
      lastWrite.addListener(written -> channel.close());
    }
    updateBackPressure();
  }

  private boolean tryWriteResponse(Exchange exchange) {
    if (exchange.takeContinueExpectation()) {
      channel.write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    startHandler(exchange);
    stream = exchange.startStream(channel);
    if (stream != null) {
      discardingInput = true;
      partialExchange = null;
      exchanges.clear();
      exchangeBytes = 0;
      return false;
    }
    FullHttpResponse response = exchange.findResponse();
    if (response == null) {
      return false;
    }
    lastProgressNs = System.nanoTime();
    lastWrite = channel.write(response);
    if (!exchange.isKeepAlive()) {
      // A close with unread input would reset the connection and could destroy this response.
      lastWrite.addListener(written -> channel.shutdownOutput());
    }
    return true;
  }

  private void startHandler(Exchange exchange) {
    exchangeBytes -= exchange.getHeldBytes();
    exchange.startHandler(this::scheduleWrite);
    exchangeBytes += exchange.getHeldBytes();
  }

  private void updateBackPressure() {
    usage.setByteCount(exchangeBytes + decoder.getHeldBytes() + usage.getUnsentBytes());
    // Only a response ends a pause, so a connection that awaits none keeps reading.
    boolean awaitsResponse = !exchanges.isEmpty() && exchanges.element().isRequestComplete();
    boolean holdsTooMuch = exchangeBytes > MAX_PIPELINED_BYTES || usage.isNearLimit();
    readGate.setReading(
        exchanges.size() < MAX_PIPELINED_REQUESTS && !(awaitsResponse && holdsTooMuch));
  }

  /** Part of a request is not progress, so one timer covers idle, slow and non-reading clients. */
  private void closeIfIdle() {
    long previousUnsentBytes = lastUnsentBytes;
    lastUnsentBytes = flushOutput();
    if (lastUnsentBytes < previousUnsentBytes
        || (stream != null && !stream.isEnded() && lastUnsentBytes == 0)
        || (!exchanges.isEmpty() && exchanges.element().isHandlerRunning())) {
      lastProgressNs = System.nanoTime();
    } else if (System.nanoTime() - lastProgressNs > idleTimeoutNs) {
      metrics.countEvent("http_idle_timeout");
      channel.close();
    }
  }

  /**
   * Writes what the socket accepts, and returns the count of bytes that remain. The kernel itself
   * signals free space only once the client has read a large part of the socket's buffer.
   */
  private long flushOutput() {
    AbstractNioChannel.NioUnsafe socket = ((AbstractNioChannel) channel).unsafe();
    socket.forceFlush();
    ChannelOutboundBuffer output = socket.outboundBuffer();
    return output == null ? 0 : output.totalPendingWriteBytes() - output.currentProgress();
  }
}
