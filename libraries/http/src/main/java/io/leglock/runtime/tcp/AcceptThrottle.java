package io.leglock.runtime.tcp;

import io.leglock.transport.ClientSocketBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts each socket as its listener accepts it, and slows the listener while evictions lag. It
 * also dates each socket, since {@link InputDelay} cannot see a wait in the accept queue.
 */
final class AcceptThrottle extends ChannelInboundHandlerAdapter {
  /** The earliest {@link System#nanoTime} at which an accepted socket may have had input. */
  static final AttributeKey<Long> QUEUED_SINCE_NS = AttributeKey.valueOf("queuedSinceNs");

  private static final long PAUSE_MS = 50;

  /** If nothing is accepted this long after a full batch, that batch emptied the queue. */
  private static final long MAX_BATCH_GAP_NS = TimeUnit.MILLISECONDS.toNanos(3 * PAUSE_MS);

  private final Function<EventExecutor, InputDelay> inputDelays;
  private int batchLimit;
  private int acceptedCount;
  private boolean wasBatchFull;
  private long batchEndNs;
  private long queuedSinceNs;

  /** The start of a stall of the event loop, until the next batch has ended. */
  private @Nullable Long stallStartNs;

  AcceptThrottle(Function<EventExecutor, InputDelay> inputDelays) {
    this.inputDelays = inputDelays;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    limitNextBatch(context);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    inputDelays.apply(context.executor()).addSocket(arrivalNs -> dateQueue(context, arrivalNs));
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    ClientSocketBudget.PROCESS.countChannel((Channel) accepted);
    if (acceptedCount++ == 0) {
      long arrivalNs =
          Objects.requireNonNullElseGet(
              stallStartNs, inputDelays.apply(context.executor())::estimateArrivalNs);
      if (!wasBatchFull || arrivalNs - batchEndNs > MAX_BATCH_GAP_NS) {
        queuedSinceNs = arrivalNs;
      }
    }
    ((Channel) accepted).attr(QUEUED_SINCE_NS).set(queuedSinceNs);
    context.fireChannelRead(accepted);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    wasBatchFull = acceptedCount >= batchLimit;
    acceptedCount = 0;
    stallStartNs = null;
    batchEndNs = System.nanoTime();
    limitNextBatch(context);
    context.fireChannelReadComplete();
  }

  /** Forces a batch, since with an empty queue the time would apply to a later connection. */
  private void dateQueue(ChannelHandlerContext context, long arrivalNs) {
    AbstractNioChannel listener = (AbstractNioChannel) context.channel();
    if (stallStartNs == null && !context.executor().isShuttingDown()) {
      stallStartNs = arrivalNs;
      context
          .executor()
          .execute(
              () -> {
                if (stallStartNs != null && listener.isActive()) {
                  listener.unsafe().read();
                }
              });
    }
  }

  /** The listener never stops for good, since the excess may be other nodes' connections. */
  private void limitNextBatch(ChannelHandlerContext context) {
    ChannelConfig config = context.channel().config();
    int batchSize = ClientSocketBudget.PROCESS.getAcceptBatchSize();
    batchLimit = Math.max(1, batchSize);
    config
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(batchLimit);
    if (batchSize == 0) {
      config.setAutoRead(false);
      var unused =
          context
              .executor()
              .schedule(() -> config.setAutoRead(true), PAUSE_MS, TimeUnit.MILLISECONDS);
    }
  }
}
