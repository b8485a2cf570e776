package io.leglock.runtime.tcp;

import io.leglock.transport.ClientQuotas;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.nio.AbstractNioChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Applies a connection's back pressure, and measures how long its input has waited. It also drops
 * the input of an evicted connection. Only the connection's event loop may call it.
 */
public final class ReadGate extends ChannelDuplexHandler {
  private static final int SAMPLE_INTERVAL_MS = 25;

  private final ArrivalClock clock;
  private final long queuedSinceNs;
  private final Channel channel;
  private final ClientQuotas.ConnectionUsage usage;
  private final InputDelay inputDelay;
  private final InputDelay.InputSocket inputSocket = this::timestampPendingInput;

  /** The bytes of the current read that the clock has yet to date. */
  private int untimestampedByteCount;

  private long arrivalNs = System.nanoTime();
  private boolean isSampleScheduled;

  ReadGate(Channel channel, ClientQuotas.ConnectionUsage usage, InputDelay inputDelay) {
    this.channel = channel;
    this.usage = usage;
    this.inputDelay = inputDelay;
    queuedSinceNs = channel.attr(AcceptThrottle.QUEUED_SINCE_NS).get();
    clock = new ArrivalClock(queuedSinceNs);
  }

  /** Returns the earliest {@link System#nanoTime} at which the latest input may have arrived. */
  public long getArrivalNs() {
    return arrivalNs;
  }

  /** Stops or resumes reading the socket. */
  public void setReading(boolean isReading) {
    if (channel.config().isAutoRead() != isReading) {
      channel.config().setAutoRead(isReading);
      sampleSocket();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    long nowNs = System.nanoTime();
    clock.addSample(countUnreadBytes(), /* isReading= */ true, queuedSinceNs, nowNs);
    inputDelay.addSocket(inputSocket);
    context.fireChannelActive();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    inputDelay.removeSocket(inputSocket);
    context.fireChannelInactive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      boolean isAdmitted = usage.tryAdmitInput(input.readableBytes());
      while (input.isReadable()) {
        ByteBuf part = input.readSlice(clock.countBytesOfOneAge(input.readableBytes()));
        untimestampedByteCount = input.readableBytes();
        arrivalNs =
            clock.recordRead(
                part.readableBytes(),
                countUnreadBytes(),
                inputDelay.estimateArrivalNs(),
                System.nanoTime());
        inputDelay.dateSocketsIfStalled();
        if (isAdmitted) {
          context.fireChannelRead(part.retain());
        }
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelReadComplete();
    sampleSocket();
  }

  /**
   * Netty's decoders request a read of their own whenever their input ends inside a message, which
   * would let a client bypass the back pressure.
   */
  @Override
  public void read(ChannelHandlerContext context) {
    if (channel.config().isAutoRead()) {
      context.read();
    }
  }

  /** The next read or the timer of a backlog adds any later samples. */
  private void timestampPendingInput(long inputNs) {
    if (!clock.hasBacklog() && channel.isActive()) {
      addSample(inputNs);
    }
  }

  private void addSample(long inputNs) {
    long nowNs = System.nanoTime();
    clock.addSample(countUnreadBytes(), channel.config().isAutoRead(), inputNs, nowNs);
  }

  private void sampleSocket() {
    if (!channel.isActive()) {
      return;
    }
    addSample(inputDelay.estimateArrivalNs());
    if (clock.hasBacklog() && !isSampleScheduled) {
      isSampleScheduled = true;
      Runnable task =
          () -> {
            isSampleScheduled = false;
            sampleSocket();
          };
      var unused = channel.eventLoop().schedule(task, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  private int countUnreadBytes() {
    try {
      SocketChannel socket = (SocketChannel) ((AbstractNioChannel) channel).unsafe().ch();
      return untimestampedByteCount + socket.socket().getInputStream().available();
    } catch (IOException e) {
      return untimestampedByteCount; // The socket or its input is closed.
    }
  }
}
