package io.leglock.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts TLS on an accepted connection: at once if the ClientHello marks a server or a gateway, and
 * otherwise through the clients' queue. The mark gives priority only, and authenticates nothing.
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
    Promise<Boolean> turn = context.executor().newPromise();
    if (tls.isMemberName(serverName)) {
      // The task runs after this read has seen a close. Key exchanges for dialers that timed out in
      // the accept queue would make the later ones time out too.
      context.executor().execute(() -> turn.setSuccess(true));
      return turn;
    }
    if (!queueAdmission.getAsBoolean()) {
      return context.executor().newSucceededFuture(false);
    }
    context.channel().config().setAutoRead(false);
    HandshakeThreads.PROCESS.queueClientHandshake(context.executor(), () -> turn.setSuccess(true));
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
