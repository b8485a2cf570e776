package io.leglock.runtime.tcp;

import io.leglock.transport.ClientSocketBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.util.concurrent.TimeUnit;

/**
 * Counts each socket as its listener accepts it, and slows the listener while evictions lag.
 * Otherwise batches are large, since {@link InputDelay} cannot see a wait in the accept queue.
 */
final class AcceptThrottle extends ChannelInboundHandlerAdapter {
  private static final long PAUSE_MS = 50;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    limitNextBatch(context);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    ClientSocketBudget.PROCESS.countChannel((Channel) accepted);
    context.fireChannelRead(accepted);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    limitNextBatch(context);
    context.fireChannelReadComplete();
  }

  /** The listener never stops for good, since the excess may be other nodes' connections. */
  private static void limitNextBatch(ChannelHandlerContext context) {
    ChannelConfig config = context.channel().config();
    int batchSize = ClientSocketBudget.PROCESS.getAcceptBatchSize();
    config
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(Math.max(1, batchSize));
    if (batchSize == 0) {
      config.setAutoRead(false);
      var unused =
          context
              .executor()
              .schedule(() -> config.setAutoRead(true), PAUSE_MS, TimeUnit.MILLISECONDS);
    }
  }
}
