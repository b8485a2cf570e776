package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One established TCP or Unix socket connection, on the thread of its host. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close reaches exceptionCaught.
final class Connection extends ChannelInboundHandlerAdapter {
  /** Up to this much deferred input, reading on costs less than two changes of the selector. */
  private static final int MAX_DEFERRED_INPUT_BYTES = 4 * 1024;

  final Channel channel;
  final Address peerAddress;
  final int version;
  final WritePacer pacer = new WritePacer();

  private final Router router;
  private final boolean isDialed;
  private final boolean isClient;
  private final boolean isTrader;
  private final int maxFrameBytes;
  private final int userTimeoutMs;
  private final LinkActivity activity = new LinkActivity();
  private final @Nullable DirectWriter directWriter;

  /** Null unless the peer is a client or a gateway. */
  private final ClientQuotas.@Nullable ConnectionUsage usage;

  /** The rest of a client's frame that took too long to handle at once. */
  private byte @Nullable [] deferredMessages;

  /** An incomplete frame, or frames that wait for client budget. Null while there are none. */
  private @Nullable ByteBuf pendingInput;

  private long lastPartialInputNs;
  private boolean isInputDeferred;
  private boolean isUserTimeoutSuspended;
  private boolean isRefused;
  private boolean isClosed;

  Connection(Router router, Link link, Address peerAddress) {
    this.router = router;
    this.peerAddress = peerAddress;
    channel = link.channel();
    version = link.version();
    directWriter = DirectWriter.forChannel(channel, router.writeBuffers);
    isDialed = link.isDialed();
    isClient = peerAddress.role() == Role.CLIENT;
    isTrader = link.peerRole() == LinkRole.CLIENT && isClient;
    usage =
        isClient ? ClientQuotas.PROCESS.addBinaryConnection(channel, router.processMetrics) : null;
    // A gateway that answers a dial speaks for the coordinators.
    maxFrameBytes =
        LinkPolicy.getMaxFrameBytes(isClient ? link.peerRole() : LinkRole.of(peerAddress.role()));
    userTimeoutMs = Sockets.configureForPeer(channel, peerAddress.role());
  }

  /** Returns why the token may have no further connection. No message is sent then. */
  Optional<String> trySetTokenName(String tokenName) {
    if (usage == null) {
      return Optional.empty();
    }
    Optional<String> refusal =
        isTrader && !usage.hasToken()
            ? router.limits.findTokenRefusal(tokenName)
            : Optional.empty();
    if (refusal.isPresent()) {
      isRefused = true;
    } else {
      usage.setTokenName(tokenName);
    }
    return refusal;
  }

  boolean isDialed() {
    return isDialed;
  }

  long getLastPartialInputNs() {
    return lastPartialInputNs;
  }

  long getAgeMs() {
    return activity.getAgeMs();
  }

  /** Consumes plaintext. {@code input} is valid only during the call. */
  void handleInput(ByteBuf input) {
    activity.onBytesReceived();
    router.readPacer.countRead();
    if (pendingInput != null) {
      pendingInput.writeBytes(input);
      if (!isInputDeferred) {
        readPendingFrames();
      }
    } else {
      if (!isInputDeferred) {
        readFrames(input);
      }
      if (input.isReadable()) {
        pendingInput = channel.alloc().buffer(input.readableBytes()).writeBytes(input);
      }
    }
    if (pendingInput != null) {
      lastPartialInputNs = ActorHost.getNowNs();
      if (isInputDeferred && pendingInput.readableBytes() >= MAX_DEFERRED_INPUT_BYTES) {
        channel.config().setAutoRead(false);
      }
    }
    recordUsage();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      handleInput(input);
    } finally {
      input.release();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslCloseCompletionEvent) {
      close();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releasePendingInput();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable exception) {
    // The actor's exceptions never arrive here, and a peer's input must not stop the node.
    LinkException error = LinkException.classifyFailure(exception);
    if (!(exception instanceof Exception)) {
      router.actor.recordFailure(exception);
    } else if (error == null) {
      close();
    } else {
      closeWithError(error.getError(), error.getDetail());
    }
  }

  void resumeInput() {
    isInputDeferred = false;
    if (!isClosed) {
      readPendingFrames();
      recordUsage();
    }
    if (!isClosed && !isInputDeferred) {
      channel.config().setAutoRead(true);
    }
  }

  void writeMessages(FrameWriter output) {
    if (isRefused) {
      output.clear(); // A Welcome would make the client take the refusal for a crash.
      return;
    }
    pacer.prepareWrite(output, ActorHost.getNowNs());
    router.metrics.recordWrite(output.getByteCount());
    activity.onMessagesSent();
    if (directWriter == null || !directWriter.canWrite(output.getByteCount())) {
      channel.writeAndFlush(output.drainFrames(channel.alloc()), channel.voidPromise());
    } else if (directWriter.writeFrames(output)) {
      return;
    }
    checkBacklog();
  }

  /** Applies the timeouts. Called every {@code tickMs}. */
  void onTick(int tickMs) {
    activity.advanceTime(tickMs);
    LinkTimeouts timeouts = router.timeouts;
    long silenceMs = isClient ? activity.getInputIdleMs() : activity.getUnansweredMs();
    // Heartbeats would be a large share of the writes of a trader's connection.
    boolean hasHeartbeats = !isTrader && router.role != LinkRole.CLIENT;
    if (silenceMs
        > (isClient || !hasHeartbeats ? timeouts.clientSilenceMs() : timeouts.nodeSilenceMs())) {
      closeWithError(LinkError.SILENT_PEER, "nothing received for " + silenceMs + " ms");
    } else if (getIdleMs() > timeouts.idleMs() && router.closesWhenIdle(this)) {
      close();
    } else if (usage != null
        && !usage.hasToken()
        && activity.getAgeMs() > timeouts.handshakeMs()
        && router.limits.hasRecentRefusal()) {
      closeWithError(
          LinkError.TOO_MANY_CONNECTIONS, "no token within " + timeouts.handshakeMs() + " ms");
    } else {
      boolean isNodeSilent = !isClient && silenceMs > tickMs;
      if (isNodeSilent || isUserTimeoutSuspended) {
        isUserTimeoutSuspended = Sockets.adjustUserTimeout(channel, userTimeoutMs, isNodeSilent);
      }
      if (hasHeartbeats && activity.takeHeartbeatDue()) {
        FrameWriter.writeControlFrame(channel, FrameKind.HEARTBEAT, out -> {});
      }
      checkBacklog();
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      channel.close();
      router.onClosed(this);
    }
  }

  void closeWithError(LinkError error, String detail) {
    if (isClosed) {
      return;
    }
    router.metrics.reportError(error, channel.remoteAddress() + " (" + peerAddress + ")", detail);
    if (error != LinkError.REJECTED_BY_PEER && error != LinkError.TLS_FAILURE) {
      FrameWriter.writeControlFrame(channel, FrameKind.ERROR, ErrorFrame.of(error, detail));
    }
    close();
  }

  /** A node sends leader notices unasked, so input does not show that a client uses the link. */
  private long getIdleMs() {
    return router.self.role() == Role.CLIENT ? activity.getOutputIdleMs() : activity.getIdleMs();
  }

  private void readPendingFrames() {
    if (pendingInput == null) {
      readFrames(Unpooled.EMPTY_BUFFER);
      return;
    }
    readFrames(pendingInput);
    if (pendingInput.isReadable()) {
      pendingInput.discardSomeReadBytes();
    } else {
      releasePendingInput();
    }
  }

  private void releasePendingInput() {
    if (pendingInput != null) {
      pendingInput.release();
      pendingInput = null;
    }
  }

  private void readFrames(ByteBuf input) {
    try {
      boolean hasProgress = true;
      while (hasProgress && !isClosed && (deferredMessages != null || input.isReadable())) {
        hasProgress = readFrame(input);
      }
    } catch (LinkException e) {
      closeWithError(e.getError(), e.getDetail());
    } catch (MalformedDataException e) {
      closeWithError(LinkError.MALFORMED_FRAME, String.valueOf(e.getMessage()));
    }
    if (isClosed) {
      input.skipBytes(input.readableBytes());
    }
  }

  /** Handles the next frame. Returns false if it is incomplete or must wait for client budget. */
  private boolean readFrame(ByteBuf input) {
    if (isClient && !router.clientBudget.hasInputBudget()) {
      isInputDeferred = true;
      router.clientBudget.deferInput(Objects.requireNonNull(usage).getTokenName(), this);
      return false;
    }
    if (deferredMessages != null) {
      handleClientFrame(FrameKind.MESSAGES, new Decoder(deferredMessages), deferredMessages.length);
      return true;
    }
    int startIndex = input.readerIndex();
    Decoder payload = router.frameReader.readFrame(input, maxFrameBytes);
    if (payload == null) {
      return false;
    }
    int frameBytes = input.readerIndex() - startIndex;
    router.metrics.recordRead(frameBytes);
    if (isClient) {
      handleClientFrame(FrameKind.decode(payload), payload, frameBytes);
    } else {
      handleFrame(FrameKind.decode(payload), payload);
    }
    return true;
  }

  private void handleClientFrame(FrameKind kind, Decoder payload, int byteCount) {
    long startNs = ActorHost.getNowNs();
    handleFrame(kind, payload);
    deferredMessages =
        kind == FrameKind.MESSAGES && payload.hasRemaining() ? payload.readRemainingBytes() : null;
    int handledBytes = byteCount - (deferredMessages == null ? 0 : deferredMessages.length);
    router.clientBudget.chargeInput(handledBytes, ActorHost.getNowNs() - startNs);
  }

  private void handleFrame(FrameKind kind, Decoder payload) {
    switch (kind) {
      case MESSAGES -> {
        activity.onMessagesReceived();
        router.deliverMessages(peerAddress, version, payload);
      }
      case HEARTBEAT -> {}
      case PING -> pacer.onPing(payload, ActorHost.getNowNs());
      case PONG -> pacer.onPong(payload, ActorHost.getNowNs());
      case ERROR -> {
        ErrorFrame error = ErrorFrame.decode(payload);
        router.onPeerError(this, error);
        closeWithError(LinkError.REJECTED_BY_PEER, error.text());
      }
      case HANDSHAKE ->
          throw new MalformedDataException("unexpected HANDSHAKE frame after the handshake");
    }
  }

  private void checkBacklog() {
    if (isClosed || !channel.isActive()) {
      return;
    }
    if (channel.isWritable()) {
      recordUsage();
    } else {
      closeWithError(
          LinkError.SLOW_PEER,
          "more than " + channel.config().getWriteBufferHighWaterMark() + " bytes are unread");
    }
  }

  private void recordUsage() {
    if (usage != null) {
      usage.setByteCount(
          usage.getUnsentBytes()
              + (pendingInput == null ? 0 : pendingInput.capacity())
              + (deferredMessages == null ? 0 : deferredMessages.length));
    }
  }
}
