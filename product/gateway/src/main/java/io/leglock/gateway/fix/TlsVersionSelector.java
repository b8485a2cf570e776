package io.leglock.gateway.fix;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslClientHelloHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.util.concurrent.Future;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects TLS 1.2 for a client that can complete it with any RSA or EC certificate. A stock
 * QuickFIX/J 2.3.1 initiator also offers TLS 1.3, over which it cannot log on: see
 * journal/fix-gateway.md. Every other client negotiates as on the HTTP port.
 */
final class TlsVersionSelector extends SslClientHelloHandler<Boolean> {
  private static final int MAX_CLIENT_HELLO_BYTES = 16_384;
  private static final int VERSION_AND_RANDOM_BYTES = 34;
  private static final int SUPPORTED_GROUPS_EXTENSION = 10;
  private static final int SUPPORTED_VERSIONS_EXTENSION = 43;
  private static final int TLS_1_2 = 0x0303;

  /** ECDHE with AES-128-GCM, for an EC key and for an RSA key. */
  private static final Set<Integer> REQUIRED_SUITES = Set.of(0xC02B, 0xC02F);

  /** P-256, P-384 and P-521. In TLS 1.2 the client's groups must include the certificate's. */
  private static final Set<Integer> REQUIRED_GROUPS = Set.of(23, 24, 25);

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

  static boolean offersTls12(ByteBuf clientHello) {
    int sessionIdBytes = clientHello.skipBytes(VERSION_AND_RANDOM_BYTES).readUnsignedByte();
    Set<Integer> suites = readCodes(readVector(clientHello.skipBytes(sessionIdBytes)));
    int compressionBytes = clientHello.readUnsignedByte();
    if (!suites.containsAll(REQUIRED_SUITES)
        || !clientHello.skipBytes(compressionBytes).isReadable()) {
      return false;
    }
    boolean hasVersion = false;
    boolean hasGroups = false;
    for (ByteBuf extensions = readVector(clientHello); extensions.isReadable(); ) {
      int type = extensions.readUnsignedShort();
      ByteBuf content = readVector(extensions);
      if (type == SUPPORTED_VERSIONS_EXTENSION) {
        hasVersion = readCodes(content.skipBytes(1)).contains(TLS_1_2);
      } else if (type == SUPPORTED_GROUPS_EXTENSION) {
        hasGroups = readCodes(readVector(content)).containsAll(REQUIRED_GROUPS);
      }
    }
    return hasVersion && hasGroups;
  }

  private static ByteBuf readVector(ByteBuf in) {
    return in.readSlice(in.readUnsignedShort());
  }

  private static Set<Integer> readCodes(ByteBuf vector) {
    Set<Integer> codes = new HashSet<>();
    while (vector.isReadable()) {
      codes.add(vector.readUnsignedShort());
    }
    return codes;
  }
}
