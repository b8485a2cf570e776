package io.leglock.runtime.tcp;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;

/**
 * Blocks reads while auto-read is off. Netty's decoders request a read of their own whenever their
 * input ends inside a message, which would let a client bypass the back pressure.
 */
final class ReadGate extends ChannelOutboundHandlerAdapter {
  @Override
  public void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }
}
