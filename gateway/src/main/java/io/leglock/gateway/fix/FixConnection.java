package io.leglock.gateway.fix;

import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ClientQuotas;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.RejectLogon;
import quickfix.Responder;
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
 * attached  -> closed     logout, a timeout, a revoked token, a framing error or a full buffer
 * </pre>
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FixConnection extends SimpleChannelInboundHandler<String> implements Responder {
  private static final int LOGON_TIMEOUT_SECONDS = 10;
  private static final long MAX_UNSENT_BYTES = 4L * ResendStore.MAX_BYTES;

  private final Channel channel;
  private final ClientQuotas.ConnectionUsage usage;
  private final SessionRegistry sessions;
  private final Metrics metrics;
  private @Nullable FixSession session;
  private int anonymousSeconds;

  FixConnection(
      Channel channel,
      ClientQuotas.ConnectionUsage usage,
      SessionRegistry sessions,
      Metrics metrics) {
    this.channel = channel;
    this.usage = usage;
    this.sessions = sessions;
    this.metrics = metrics;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Future<?> timer =
        channel.eventLoop().scheduleWithFixedDelay(this::runTimers, 1, 1, TimeUnit.SECONDS);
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
        usage.setTokenName(session.getTokenName());
      } catch (RejectLogon e) {
        rejectLogon(text, String.valueOf(e.getMessage()));
        return;
      }
    }
    session.receiveMessage(text);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    recordUsage();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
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

  @Override
  public boolean send(String text) {
    return sendMessages(List.of(text.getBytes(StandardCharsets.ISO_8859_1)));
  }

  boolean sendMessages(List<byte[]> messages) {
    if (channel.isActive() && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      metrics.countEvent("fix_slow_reader");
      disconnect();
      return false;
    }
    int byteCount = 0;
    for (byte[] message : messages) {
      byteCount += message.length;
    }
    ByteBuf buffer = channel.alloc().ioBuffer(byteCount);
    messages.forEach(buffer::writeBytes);
    channel.writeAndFlush(buffer);
    recordUsage();
    return true;
  }

  @Override
  public void disconnect() {
    channel.close();
  }

  @Override
  public String getRemoteAddress() {
    return String.valueOf(channel.remoteAddress());
  }

  private void recordUsage() {
    FixFrameDecoder decoder = channel.pipeline().get(FixFrameDecoder.class);
    if (decoder != null && channel.eventLoop().inEventLoop()) {
      usage.setByteCount(decoder.getHeldBytes() + usage.getUnsentBytes());
    }
  }

  private void runTimers() {
    recordUsage();
    try {
      if (session != null) {
        session.runTimers();
      } else if (++anonymousSeconds >= LOGON_TIMEOUT_SECONDS) {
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
    logout.setString(Text.FIELD, ListReports.sanitizeText(reason));
    send(logout.toString());
    disconnect();
  }
}
