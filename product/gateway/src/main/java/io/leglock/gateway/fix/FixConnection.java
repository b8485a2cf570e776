package io.leglock.gateway.fix;

import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.tcp.ListenerQuota;
import io.leglock.runtime.tcp.ReadGate;
import io.leglock.transport.ClientQuotas;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.RejectLogon;
import quickfix.field.MsgSeqNum;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.Text;
import quickfix.fix44.Logout;

/**
 * One TCP connection.
 *
 * <pre>
 * anonymous -> attached   the first message is a Logon with a valid token
 * anonymous -> closed     any other message, or none within the logon timeout
 * attached  -> closed     logout, a timeout, a revoked token, an oversized message or a full buffer
 * </pre>
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FixConnection extends SimpleChannelInboundHandler<String> {
  private static final int LOGON_TIMEOUT_MS = 10_000;
  private static final int TIMER_INTERVAL_MS = 100;
  private static final long MAX_UNSENT_BYTES = 4L * ResendStore.MAX_BYTES;

  private final Channel channel;
  private final ReadGate readGate;
  private final ClientQuotas.ConnectionUsage usage;
  private final SessionRegistry sessions;
  private final Metrics metrics;
  private @Nullable FixSession session;
  private int anonymousMs;
  private boolean isBacklogScheduled;

  FixConnection(
      Channel channel,
      ClientQuotas.ConnectionUsage usage,
      SessionRegistry sessions,
      Metrics metrics) {
    this.channel = channel;
    this.readGate = channel.pipeline().get(ReadGate.class);
    this.usage = usage;
    this.sessions = sessions;
    this.metrics = metrics;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::runTimers, TIMER_INTERVAL_MS, TIMER_INTERVAL_MS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(closed -> timer.cancel(false));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, String text) throws Exception {
    if (!channel.isActive()) {
      return;
    }
    if (session == null) {
      try {
        session = sessions.attachSession(text, this, channel.eventLoop());
      } catch (RejectLogon e) {
        rejectLogon(text, String.valueOf(e.getMessage()));
        return;
      }
      // A drop copy starts after this Logon, and not at the first timer.
      scheduleBacklog();
    }
    session.receiveMessage(text, readGate.getArrivalNs());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    recordUsage();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // A drop copy fills its own output, and its heartbeats must still be read.
    readGate.setReading(channel.isWritable() || (session != null && session.isDropCopy()));
    scheduleBacklog();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws IOException {
    if (session != null) {
      session.detachConnection();
      session = null;
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    metrics.countEvent("fix_connection_error");
    if (session != null && channel.isActive()) {
      session.sendLogout(String.valueOf(error.getMessage()));
    }
    disconnect();
  }

  /** Sends one step of the session's backlog, so that other connections run between steps. */
  void sendBacklog() {
    try {
      if (session != null && channel.isWritable() && session.sendBacklogStep()) {
        scheduleBacklog();
      }
    } catch (RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  void sendMessages(List<byte[]> messages) {
    if (channel.isActive() && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      metrics.countEvent("fix_slow_reader");
      disconnect();
      return;
    }
    int byteCount = 0;
    for (byte[] message : messages) {
      byteCount += message.length;
    }
    ByteBuf buffer = channel.alloc().ioBuffer(byteCount);
    messages.forEach(buffer::writeBytes);
    channel.writeAndFlush(buffer);
    recordUsage();
  }

  /** Precedes any change of a session, which a refused connection must not disturb. */
  void admitToken(String tokenName) throws RejectLogon {
    Optional<String> refusal = ListenerQuota.tryAdmitToken(channel, usage, tokenName);
    if (refusal.isPresent()) {
      throw new RejectLogon(refusal.get());
    }
  }

  void disconnect() {
    channel.close();
  }

  EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  void scheduleBacklog() {
    if (!isBacklogScheduled) {
      isBacklogScheduled = true;
      Runnable step =
          () -> {
            isBacklogScheduled = false;
            sendBacklog();
          };
      // An event loop runs a chain of undelayed tasks without reading any socket.
      channel.eventLoop().schedule(step, 1, TimeUnit.MILLISECONDS);
    }
  }

  private void recordUsage() {
    FixFrameDecoder decoder = channel.pipeline().get(FixFrameDecoder.class);
    if (decoder != null && channel.eventLoop().inEventLoop()) {
      usage.setByteCount(
          decoder.getHeldBytes()
              + (session == null ? 0 : session.getQueuedBytes())
              + usage.getUnsentBytes());
    }
  }

  private void runTimers() {
    recordUsage();
    try {
      if (session != null) {
        session.runTimers();
        sendBacklog();
        return;
      }
      anonymousMs += TIMER_INTERVAL_MS;
      if (anonymousMs >= LOGON_TIMEOUT_MS) {
        metrics.countEvent("fix_logon_timeout");
        disconnect();
      }
    } catch (IOException | RejectLogon | RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  /** Answers outside any session, so that no sequence number changes or is revealed. */
  private void rejectLogon(String logonText, String reason) {
    metrics.countEvent("fix_logon_rejected");
    Message logout = new Logout();
    Message.Header header = logout.getHeader();
    header.setString(SenderCompID.FIELD, FixGateway.COMP_ID);
    header.setString(
        TargetCompID.FIELD,
        Objects.requireNonNullElse(
            MessageUtils.getStringField(logonText, SenderCompID.FIELD), "UNKNOWN"));
    header.setInt(MsgSeqNum.FIELD, 1);
    header.setUtcTimeStamp(SendingTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
    logout.setString(Text.FIELD, ReplyTexts.sanitizeText(reason));
    sendMessages(List.of(logout.toString().getBytes(StandardCharsets.ISO_8859_1)));
    disconnect();
  }
}
