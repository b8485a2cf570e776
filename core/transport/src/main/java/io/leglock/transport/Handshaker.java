package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has a new channel on a handshake thread until the peer is identified, and then moves it to a
 * host, where a {@link Connection} replaces this handler and gets any further input. The dialer
 * sends its handshake first.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close reaches exceptionCaught.
abstract class Handshaker extends ByteToMessageDecoder {
  final Channel channel;

  private final Router router;
  private final @Nullable Address dialedAddress;
  private @Nullable Future<?> timeout;
  private boolean isDone;

  /** {@code router} supplies this end's identity. {@code dialedAddress} is null for an acceptor. */
  Handshaker(Router router, Channel channel, @Nullable Address dialedAddress) {
    this.router = router;
    this.channel = channel;
    this.dialedAddress = dialedAddress;
  }

  /** Returns the host for {@code link}, or throws a {@link LinkException} to refuse it. */
  abstract ActorHost selectHost(Link link);

  /** Called once if no host gets the channel. {@code refusal} is null if it only closed. */
  abstract void onFailure(@Nullable ErrorFrame refusal);

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    router.metrics.countChannel(channel);
    int timeoutMs = router.timeouts.handshakeMs();
    Runnable expiry =
        () ->
            closeWithError(LinkError.HANDSHAKE_TIMEOUT, "no handshake within " + timeoutMs + " ms");
    timeout = context.executor().schedule(expiry, timeoutMs, TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (dialedAddress != null) {
      FrameWriter.writeControlFrame(
          channel, FrameKind.HANDSHAKE, router.directory.createHandshake());
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    Decoder payload = isDone ? null : FrameReader.readHandshakeFrame(input);
    if (payload == null) {
      return;
    }
    FrameKind kind = FrameKind.decode(payload);
    if (kind == FrameKind.HANDSHAKE) {
      completeHandshake(Handshake.decode(payload));
    } else if (kind == FrameKind.ERROR) {
      ErrorFrame refusal = ErrorFrame.decode(payload);
      router.metrics.reportError(LinkError.REJECTED_BY_PEER, getPeerName(), refusal.text());
      closeChannel(refusal);
    } else {
      throw new MalformedDataException("unexpected " + kind + " frame before the handshake");
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeChannel(null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable exception) {
    LinkException error = LinkException.classifyFailure(exception);
    if (isDone || error == null) {
      channel.close();
    } else {
      closeWithError(error.getError(), error.getDetail());
    }
  }

  void closeWithError(LinkError error, String detail) {
    if (isDone) {
      return;
    }
    router.metrics.reportError(error, getPeerName(), detail);
    ErrorFrame frame = ErrorFrame.of(error, detail);
    if (error != LinkError.TLS_FAILURE && channel.pipeline().get(TlsAcceptor.class) == null) {
      FrameWriter.writeControlFrame(channel, FrameKind.ERROR, frame);
    }
    closeChannel(error == LinkError.HANDSHAKE_TIMEOUT ? null : frame);
  }

  void closeChannel(@Nullable ErrorFrame refusal) {
    if (finishHandshake()) {
      channel.close();
      onFailure(refusal);
    }
  }

  /** Returns false if the handshake had already ended. */
  boolean finishHandshake() {
    if (timeout != null) {
      timeout.cancel(false);
    }
    boolean wasDone = isDone;
    isDone = true;
    return !wasDone;
  }

  private void completeHandshake(Handshake handshake) {
    if (!channel.isOpen()) {
      return; // TLS can deliver buffered input after the socket has closed.
    }
    Link link =
        new Link(
            channel,
            handshake.role(),
            router.directory.identifyPeer(handshake, dialedAddress, channel),
            VersionRange.SUPPORTED.negotiateVersion(handshake.versions()),
            dialedAddress == null ? router.directory.createHandshake() : null);
    ActorHost host = selectHost(link);
    finishHandshake();
    channel.deregister().addListener(unused -> host.adoptLink(link));
  }

  private String getPeerName() {
    return String.valueOf(channel.remoteAddress());
  }
}
