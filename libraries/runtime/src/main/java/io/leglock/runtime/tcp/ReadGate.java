package io.leglock.runtime.tcp;

import io.leglock.transport.ClientQuotas;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;

/**
 * Drops the input of an evicted connection, and blocks reads while auto-read is off. Netty's
 * decoders request a read of their own whenever their input ends inside a message, which would let
 * a client bypass the back pressure.
 */
final class ReadGate extends ChannelDuplexHandler {
  private final ClientQuotas.ConnectionUsage usage;

  ReadGate(ClientQuotas.ConnectionUsage usage) {
    this.usage = usage;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (usage.tryAdmitInput(input.readableBytes())) {
      context.fireChannelRead(input);
    } else {
      input.release();
    }
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }
}
