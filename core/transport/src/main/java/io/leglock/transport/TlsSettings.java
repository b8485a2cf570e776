package io.leglock.transport;

import io.leglock.protocol.codec.Sha256;
import io.leglock.protocol.group.NameFormat;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * TLS 1.3 credentials from PEM files. Only the cluster's CAs are trusted, and a certificate's
 * common name is its process name. The handshake checks that name, so host names play no part.
 */
public final class TlsSettings {
  private static final int MEMBER_NAME_HEX_DIGITS = 32;
  private static final String URGENT_PREFIX = "replica.";

  private final Supplier<SslContext> dialerContext;
  private final @Nullable ServerCredentials serverCredentials;

  /** The server name with which members skip the clients' queue, or null for a trader. */
  private final @Nullable String memberName;

  private TlsSettings(SslContext clientContext) {
    memberName = null;
    dialerContext = () -> clientContext;
    serverCredentials = null;
  }

  private TlsSettings(ServerCredentials credentials) {
    dialerContext = () -> credentials.getSnapshot().dialerContext();
    serverCredentials = credentials;
    memberName = computeMemberName(credentials.getAuthority(/* isCoordinator= */ false));
  }

  private TlsSettings(TlsSettings settings, String memberName) {
    dialerContext = settings.dialerContext;
    serverCredentials = settings.serverCredentials;
    this.memberName = memberName;
  }

  /** Loads the credentials of a server process. {@code keyFile} is unencrypted PKCS #8. */
  public static TlsSettings forNode(
      AuthorityFiles authorities, Path certificateFile, Path keyFile) {
    return new TlsSettings(new ServerCredentials(authorities, certificateFile, keyFile));
  }

  public static TlsSettings forClient(Path caFile) {
    return new TlsSettings(buildContext(SslContextBuilder.forClient(), caFile));
  }

  /**
   * Like {@link #forClient}, but also accepts exactly the certificates in {@code pinnedFiles},
   * whatever their validity period.
   */
  public static TlsSettings forPinningClient(Path caFile, List<Path> pinnedFiles) {
    Path[] trustedFiles =
        Stream.concat(Stream.of(caFile), pinnedFiles.stream()).toArray(Path[]::new);
    return new TlsSettings(buildContext(SslContextBuilder.forClient(), trustedFiles));
  }

  /**
   * Returns settings whose dials skip the queue of clients' handshakes, for an operator's tool or a
   * gateway. Without a readable {@code venueCaFile} it returns these, whose dials only wait longer.
   */
  public TlsSettings withMemberPriority(Path venueCaFile) {
    try {
      return new TlsSettings(
          this, computeMemberName(TlsIdentity.readFirstCertificate(venueCaFile)));
    } catch (IOException | CertificateException e) {
      return this;
    }
  }

  HandshakePriority getPriority(@Nullable String serverName) {
    if (memberName != null && memberName.equals(serverName)) {
      return HandshakePriority.MEMBER;
    }
    return memberName != null && (URGENT_PREFIX + memberName).equals(serverName)
        ? HandshakePriority.URGENT
        : HandshakePriority.CLIENT;
  }

  /** Every server has the venues' CA, a renewal keeps its key, and no trader is given it. */
  private static String computeMemberName(X509Certificate venueCa) {
    String hash = Sha256.computeHex(venueCa.getPublicKey().getEncoded());
    return hash.substring(0, MEMBER_NAME_HEX_DIGITS) + ".leglock.invalid";
  }

  public ServerCredentials getServerCredentials() {
    if (serverCredentials == null) {
      throw new IllegalStateException("a listener needs TlsSettings.forNode, not forClient");
    }
    return serverCredentials;
  }

  /** {@code priority} is that which the acceptor is asked for. */
  SslHandler createDialerHandler(ByteBufAllocator allocator, HandshakePriority priority) {
    SslHandler handler = createHandler(dialerContext.get(), allocator);
    if (priority != HandshakePriority.CLIENT && memberName != null) {
      SSLParameters parameters = handler.engine().getSSLParameters();
      String prefix = priority == HandshakePriority.URGENT ? URGENT_PREFIX : "";
      parameters.setServerNames(List.of(new SNIHostName(prefix + memberName)));
      handler.engine().setSSLParameters(parameters);
    }
    return handler;
  }

  SslHandler createAcceptorHandler(ByteBufAllocator allocator) {
    return createHandler(getServerCredentials().getSnapshot().acceptorContext(), allocator);
  }

  private static SslHandler createHandler(SslContext context, ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator);
    handler.setHandshakeTimeoutMillis(0); // The connection's handshake timeout covers TLS too.
    return handler;
  }

  /** Throws unless the peer's certificate names the process that sent {@code handshake}. */
  static void verifyPeerName(SslHandler handler, Handshake handshake) {
    String expectedName =
        switch (handshake.role()) {
          case VENUE -> NameFormat.VENUE.format(handshake.index());
          case COORDINATOR -> NameFormat.COORDINATOR.format(handshake.index());
          case GATEWAY, CLIENT -> "G" + handshake.index();
        };
    try {
      X509Certificate certificate =
          (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
      String subject = certificate.getSubjectX500Principal().getName();
      if (!TlsIdentity.hasCommonName(certificate, expectedName)) {
        throw new LinkException(
            LinkError.WRONG_IDENTITY,
            "certificate subject is " + subject + ": expected CN=" + expectedName);
      }
    } catch (SSLPeerUnverifiedException e) {
      throw new LinkException(
          LinkError.WRONG_IDENTITY,
          "expected a certificate with CN=" + expectedName + ": " + e.getMessage());
    }
  }

  static SslContext buildContext(SslContextBuilder builder, Path... caFiles) {
    try {
      List<X509Certificate> trusted = new ArrayList<>();
      for (Path caFile : caFiles) {
        trusted.addAll(TlsIdentity.readCertificates(caFile));
      }
      if (trusted.isEmpty()) {
        throw new CertificateException("no certificate found");
      }

      return builder
          .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
          .protocols("TLSv1.3")
          // Netty's default compresses each handshake's certificate, which is under 1 KB.
          .option(
              OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
              OpenSslCertificateCompressionConfig.newBuilder().build())
          .endpointIdentificationAlgorithm(null)
          .trustManager(trusted)
          .build();
    } catch (IOException | CertificateException e) {
      throw new IllegalArgumentException(
          "cannot set up TLS with caFile " + Arrays.toString(caFiles) + ": " + e, e);
    }
  }
}
