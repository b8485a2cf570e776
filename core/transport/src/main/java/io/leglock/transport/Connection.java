package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One TCP or Unix socket connection. The dialer sends its handshake first, and the acceptor answers
 * with its own.
 *
 * <pre>
 * handshaking -> established -> closed
 * handshaking -> closed
 * </pre>
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close reaches exceptionCaught.
final class Connection extends ByteToMessageDecoder {
  private final Router router;
  final Channel channel;
  private final @Nullable Address dialedAddress;
  private final LinkActivity activity = new LinkActivity();

  /** Null until the handshake completes. */
  private @Nullable Address peerAddress;

  /** Null if this end dialed, or once the peer has proved to be a node. */
  private ClientQuotas.@Nullable ConnectionUsage usage;

  /** The rest of a client's frame that took too long to handle at once. */
  private byte @Nullable [] deferredMessages;

  private int version;
  private long lastPartialInputNs;
  private boolean isInputDeferred;
  private boolean isUserTimeoutSuspended;
  private boolean isClosed;

  Connection(Router router, Channel channel, @Nullable Address dialedAddress) {
    this.router = router;
    this.channel = channel;
    this.dialedAddress = dialedAddress;
    usage =
        dialedAddress == null
            ? ClientQuotas.PROCESS.addConnection(channel, router.processMetrics)
            : null;
  }

  void setTokenName(String tokenName) {
    if (usage != null) {
      usage.setTokenName(tokenName);
    }
  }

  boolean isDialed() {
    return dialedAddress != null;
  }

  long getLastPartialInputNs() {
    return lastPartialInputNs;
  }

  long getAgeMs() {
    return activity.getAgeMs();
  }

  /** Returns the peer, or null for an accepted connection before its handshake. */
  @Nullable Address getAddress() {
    return peerAddress == null ? dialedAddress : peerAddress;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (isDialed()) {
      writeControlFrame(FrameKind.HANDSHAKE, router.directory.createHandshake());
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    activity.onBytesReceived();
    if (!isInputDeferred) {
      readFrames(input);
    }
    if (input.isReadable()) {
      lastPartialInputNs = ActorHost.getNowNs();
    }
  }

  /** Omits the superclass's request for another read, which would defeat deferred input. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    recordUsage();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable exception) {
    Throwable cause = exception instanceof DecoderException ? exception.getCause() : exception;
    if (cause instanceof SSLException) {
      closeWithError(LinkError.TLS_FAILURE, TlsErrors.describeFailure(cause));
    } else if (cause instanceof IOException) {
      close();
    } else if (exception instanceof Exception) {
      // The actor's exceptions never arrive here, and a peer's input must not stop the node.
      closeWithError(LinkError.UNEXPECTED_EXCEPTION, exception.toString());
    } else {
      router.actor.recordFailure(exception);
    }
  }

  void resumeInput() {
    isInputDeferred = false;
    if (!isClosed) {
      readFrames(internalBuffer());
      recordUsage();
    }
    if (!isClosed && !isInputDeferred) {
      channel.config().setAutoRead(true);
    }
  }

  void writeMessages(FrameWriter output) {
    router.metrics.sentBytes.addAndGet(output.getByteCount());
    router.metrics.writeCount.incrementAndGet();
    activity.onMessagesSent();
    channel.writeAndFlush(output.drainFrames(channel.alloc()), channel.voidPromise());
    checkBacklog();
  }

  /** Applies the timeouts. Called every {@link LinkActivity#TICK_MS}. */
  void onTick(LinkTimeouts timeouts, boolean closesWhenIdle) {
    activity.advanceTick();
    if (peerAddress == null) {
      if (activity.getAgeMs() > timeouts.handshakeMs()) {
        closeWithError(
            LinkError.HANDSHAKE_TIMEOUT, "no handshake within " + timeouts.handshakeMs() + " ms");
      }
      return;
    }
    boolean isClient = peerAddress.role() == Role.CLIENT;
    long silenceMs = isClient ? activity.getInputIdleMs() : activity.getUnansweredMs();
    if (silenceMs > (isClient ? timeouts.clientSilenceMs() : timeouts.nodeSilenceMs())) {
      closeWithError(LinkError.SILENT_PEER, "nothing received for " + silenceMs + " ms");
    } else if (closesWhenIdle && getIdleMs() > timeouts.idleMs()) {
      close();
    } else {
      boolean isNodeSilent = !isClient && silenceMs > LinkActivity.TICK_MS;
      if (isNodeSilent || isUserTimeoutSuspended) {
        isUserTimeoutSuspended = Sockets.adjustUserTimeout(channel, isNodeSilent);
      }
      if (activity.takeHeartbeatDue()) {
        writeControlFrame(FrameKind.HEARTBEAT, out -> {});
      }
      checkBacklog();
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      releaseChannel(false);
    }
  }

  /** Closes a failed dial that another one has replaced, so its peer stays in the dialing state. */
  void discardDial() {
    if (!isClosed) {
      isClosed = true;
      channel.close();
      router.removeConnection(this);
    }
  }

  void closeWithError(LinkError error, String detail) {
    closeWithError(error, detail, ErrorFrame.of(error, detail));
  }

  private void closeWithError(LinkError error, String detail, ErrorFrame frame) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    String peerName =
        channel.remoteAddress() + (peerAddress == null ? "" : " (" + peerAddress + ")");
    router.metrics.reportError(error, peerName, detail);
    if (error != LinkError.REJECTED_BY_PEER && error != LinkError.TLS_FAILURE) {
      writeControlFrame(FrameKind.ERROR, frame);
    }
    if (dialedAddress != null && peerAddress == null) {
      router.actor.onConnectionRefused(
          dialedAddress, frame.reason(), frame.text(), ActorHost.getNowNs());
    }
    releaseChannel(error != LinkError.HANDSHAKE_TIMEOUT);
  }

  /** A node sends leader notices unasked, so input does not show that a client uses the link. */
  private long getIdleMs() {
    return router.self.role() == Role.CLIENT ? activity.getOutputIdleMs() : activity.getIdleMs();
  }

  private void releaseChannel(boolean isRejected) {

    channel.close();
    router.onClosed(this, isRejected);
  }

  private void readFrames(ByteBuf input) {
    try {
      boolean hasProgress = true;
      while (hasProgress && !isClosed && (deferredMessages != null || input.isReadable())) {
        hasProgress = readFrame(input);
      }
    } catch (LinkException e) {
      closeWithError(e.getError(), String.valueOf(e.getMessage()));
    } catch (MalformedDataException e) {
      closeWithError(LinkError.MALFORMED_FRAME, String.valueOf(e.getMessage()));
    }
    if (isClosed) {
      input.skipBytes(input.readableBytes());
    }
  }

  /** Handles the next frame. Returns false if it is incomplete or must wait for client budget. */
  private boolean readFrame(ByteBuf input) {
    boolean isClient = isClientConnection();
    if (isClient && !router.clientBudget.hasInputBudget()) {
      isInputDeferred = true;
      channel.config().setAutoRead(false);
      router.clientBudget.deferInput(Objects.requireNonNull(usage).getTokenName(), this);
      return false;
    }
    if (deferredMessages != null) {
      handleClientFrame(FrameKind.MESSAGES, new Decoder(deferredMessages), deferredMessages.length);
      return true;
    }
    int startIndex = input.readerIndex();
    int maxFrameBytes =
        peerAddress == null
            ? Handshake.MAX_FRAME_BYTES
            : LinkPolicy.getMaxFrameBytes(peerAddress.role());
    Decoder payload = router.frameReader.readFrame(input, maxFrameBytes);
    if (payload == null) {
      return false;
    }
    int frameBytes = input.readerIndex() - startIndex;
    router.metrics.receivedBytes.addAndGet(frameBytes);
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
    if (kind == FrameKind.MESSAGES && peerAddress != null) {
      activity.onMessagesReceived();
      router.deliverMessages(peerAddress, version, payload);
    } else if (kind == FrameKind.HANDSHAKE && peerAddress == null) {
      completeHandshake(Handshake.decode(payload));
    } else if (kind == FrameKind.ERROR) {
      ErrorFrame error = ErrorFrame.decode(payload);
      closeWithError(LinkError.REJECTED_BY_PEER, error.text(), error);
    } else if (kind != FrameKind.HEARTBEAT || peerAddress == null) {
      throw new MalformedDataException(
          "unexpected "
              + kind
              + " frame "
              + (peerAddress == null ? "before" : "after")
              + " the handshake");
    }
  }

  private void completeHandshake(Handshake handshake) {
    Address address = router.directory.identifyPeer(handshake, dialedAddress, channel);
    if (!channel.isOpen()) {
      return; // TLS can deliver buffered input after the socket has closed.
    }
    peerAddress = address;
    version = VersionRange.SUPPORTED.negotiateVersion(handshake.versions());
    if (usage != null && !isClientConnection()) {
      usage.stopCounting();
      usage = null;
    }
    Sockets.configureForPeer(channel.config(), address.role());
    router.onEstablished(address, this);
    if (!isDialed()) {
      writeControlFrame(FrameKind.HANDSHAKE, router.directory.createHandshake());
    }
  }

  private void writeControlFrame(FrameKind kind, Encodable body) {
    if (channel.isActive()) {
      channel.writeAndFlush(
          FrameWriter.encodeControlFrame(kind, body, channel.alloc()), channel.voidPromise());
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
              + internalBuffer().capacity()
              + (deferredMessages == null ? 0 : deferredMessages.length));
    }
  }

  private boolean isClientConnection() {
    return peerAddress != null && peerAddress.role() == Role.CLIENT;
  }
}
