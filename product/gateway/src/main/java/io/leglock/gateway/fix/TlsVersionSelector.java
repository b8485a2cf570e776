package io.leglock.gateway.fix;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslClientHelloHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.util.concurrent.Future;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects TLS 1.2 for a client that offers it with ECDHE and AES-GCM. A stock QuickFIX/J 2.3.1
 * initiator also offers TLS 1.3, over which it cannot log on: see journal/fix-gateway.md.
 */
final class TlsVersionSelector extends SslClientHelloHandler<Boolean> {
  private static final int MAX_CLIENT_HELLO_BYTES = 16_384;
  private static final int VERSION_AND_RANDOM_BYTES = 34;
  private static final Set<Integer> ECDHE_AES_GCM_SUITES = Set.of(0xC02B, 0xC02C, 0xC02F, 0xC030);

  private TlsVersionSelector() {
    super(MAX_CLIENT_HELLO_BYTES);
  }

  /** Does nothing to a pipeline without TLS. */
  static void addToPipeline(ChannelPipeline pipeline) {
    ChannelHandlerContext tls = pipeline.context(SslHandler.class);
    if (tls != null) {
      pipeline.addBefore(tls.name(), null, new TlsVersionSelector());
    }
  }

  @Override
  protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable ByteBuf clientHello) {
    return context
        .executor()
        .newSucceededFuture(clientHello != null && offersTls12(clientHello.slice()));
  }

  @Override
  protected void onLookupComplete(ChannelHandlerContext context, Future<Boolean> offersTls12) {
    if (offersTls12.getNow()) {
      context
          .pipeline()
          .get(SslHandler.class)
          .engine()
          .setEnabledProtocols(new String[] {SslProtocols.TLS_v1_2});
    }
    context.pipeline().remove(this);
  }

  private static boolean offersTls12(ByteBuf clientHello) {
    int sessionIdBytes = clientHello.skipBytes(VERSION_AND_RANDOM_BYTES).readUnsignedByte();
    int suiteCount = clientHello.skipBytes(sessionIdBytes).readUnsignedShort() / Short.BYTES;
    for (int index = 0; index < suiteCount; index++) {
      if (ECDHE_AES_GCM_SUITES.contains(clientHello.readUnsignedShort())) {
        return true;
      }
    }
    return false;
  }
}
