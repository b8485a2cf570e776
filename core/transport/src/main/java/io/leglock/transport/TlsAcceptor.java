package io.leglock.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts TLS on an accepted connection, in the order of the priority that the server name of its
 * ClientHello marks. The mark gives priority only, and authenticates nothing.
 */
final class TlsAcceptor extends AbstractSniHandler<Boolean> {
  private static final int MAX_CLIENT_HELLO_BYTES = 16 * 1024;

  private final TlsSettings tls;
  private final BooleanSupplier queueAdmission;

  /** {@code queueAdmission} closes the channel if it returns false. */
  TlsAcceptor(TlsSettings tls, BooleanSupplier queueAdmission) {
    super(MAX_CLIENT_HELLO_BYTES, /* handshakeTimeoutMillis= */ 0);
    this.tls = tls;
    this.queueAdmission = queueAdmission;
  }

  @Override
  protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable String serverName) {
    HandshakePriority priority = tls.getPriority(serverName);
    if (priority == HandshakePriority.CLIENT) {
      if (!queueAdmission.getAsBoolean()) {
        return context.executor().newSucceededFuture(false);
      }
      context.channel().config().setAutoRead(false);
    }
    // A member's channel is still read, which shows a close. Key exchanges for dialers that timed
    // out would make the later ones time out too.
    Promise<Boolean> turn = context.executor().newPromise();
    HandshakeThreads.PROCESS.queueHandshake(
        context.executor(), priority, () -> turn.setSuccess(true));
    return turn;
  }

  @Override
  protected void onLookupComplete(
      ChannelHandlerContext context, @Nullable String serverName, Future<Boolean> turn) {
    if (context.channel().isActive() && !context.isRemoved()) {
      context.pipeline().replace(this, null, tls.createAcceptorHandler(context.alloc()));
      context.channel().config().setAutoRead(true);
    }
  }
}
