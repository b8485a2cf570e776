package io.leglock.checker.remote;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** What authenticates senders and checkers to each other. */
public final class Credentials {
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final String TLS_PROTOCOL = "TLSv1.3";

  private final SecretKeySpec key;
  private final @Nullable SSLContext tls;

  /** Both sides know {@code token}. Without {@code tls}, only loopback addresses are allowed. */
  public Credentials(String token, @Nullable SSLContext tls) {
    if (token.isEmpty()) {
      throw new IllegalArgumentException("the token is empty");
    }
    this.key = new SecretKeySpec(token.getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM);
    this.tls = tls;
  }

  /** Proves knowledge of the token without sending it. The {@code role} prevents reflection. */
  String computeProof(String role, String nonce) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(key);
      return HexFormat.of()
          .formatHex(mac.doFinal((role + ":" + nonce).getBytes(StandardCharsets.UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + MAC_ALGORITHM, e);
    }
  }

  boolean isValidProof(String proof, String role, String nonce) {
    return MessageDigest.isEqual(
        computeProof(role, nonce).getBytes(StandardCharsets.UTF_8),
        proof.getBytes(StandardCharsets.UTF_8));
  }

  void requireSecureAddress(InetSocketAddress address) {
    if (tls == null && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          "checker host " + address.getHostString() + " is not loopback, so TLS is required");
    }
  }

  Socket secureSocket(Socket socket, boolean isSender) throws IOException {
    if (tls == null) {
      return socket;
    }
    SSLSocket secured =
        (SSLSocket) tls.getSocketFactory().createSocket(socket, null, socket.getPort(), true);
    secured.setUseClientMode(isSender);
    secured.setEnabledProtocols(new String[] {TLS_PROTOCOL});
    return secured;
  }
}
