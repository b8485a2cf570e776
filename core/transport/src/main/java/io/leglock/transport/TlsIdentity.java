package io.leglock.transport;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLException;

/**
 * A process's certificate chain and private key, parsed by the JDK. Given the files, Netty would
 * load Bouncy Castle, which costs a CPU second in each process; see journal/full-restart.md.
 */
public final class TlsIdentity {
  /** The key store is only in memory, where the key derivation of PKCS12 protects nothing. */
  private static final String KEY_STORE_TYPE = "JKS";

  private static final Pattern PKCS8_PEM = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-");

  private final List<X509Certificate> chain;
  private final PrivateKey key;

  private TlsIdentity(List<X509Certificate> chain, PrivateKey key) {
    this.chain = chain;
    this.key = key;
  }

  /** Reads two PEM files. {@code keyFile} is unencrypted PKCS #8. */
  public static TlsIdentity readFiles(Path certificateFile, Path keyFile) {
    try {
      List<X509Certificate> chain = readCertificates(certificateFile);
      if (chain.isEmpty()) {
        throw new CertificateException("no certificate found");
      }
      return new TlsIdentity(chain, readKey(keyFile, chain.get(0).getPublicKey().getAlgorithm()));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "cannot set up TLS with certificateFile %s and keyFile %s: %s"
              .formatted(certificateFile, keyFile, e),
          e);
    }
  }

  /** Returns a context that requests no client certificate. */
  public SslContext createServerContext() throws SSLException {
    // Without a trust manager, Netty would parse all of the JDK's root certificates.
    return createServerBuilder().trustManager(chain).build();
  }

  X509Certificate getCertificate() {
    return chain.get(0);
  }

  /** Throws unless the key belongs to the certificate, which TLS checks only in a handshake. */
  void verifyKeyPair() throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(getCertificate().getPublicKey());
    if (!signature.verify(signed)) {
      throw new CertificateException("the key file does not belong to it");
    }
  }

  SslContextBuilder createServerBuilder() {
    return SslContextBuilder.forServer(key, chain).keyStoreType(KEY_STORE_TYPE);
  }

  SslContextBuilder createClientBuilder() {
    return SslContextBuilder.forClient().keyManager(key, chain).keyStoreType(KEY_STORE_TYPE);
  }

  public static X509Certificate readFirstCertificate(Path file)
      throws IOException, CertificateException {
    return readCertificates(file).stream()
        .findFirst()
        .orElseThrow(() -> new CertificateException("no certificate found"));
  }

  /** A process's certificate has the process name as its common name. */
  public static boolean hasCommonName(X509Certificate certificate, String name) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns()
          .contains(new Rdn("CN", name));
    } catch (InvalidNameException e) {
      return false;
    }
  }

  public static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    try (InputStream in = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
          .map(X509Certificate.class::cast)
          .toList();
    }
  }

  private static PrivateKey readKey(Path keyFile, String algorithm)
      throws IOException, GeneralSecurityException {
    Matcher pem = PKCS8_PEM.matcher(Files.readString(keyFile, StandardCharsets.ISO_8859_1));
    if (!pem.find()) {
      throw new InvalidKeySpecException(
          "expected BEGIN PRIVATE KEY: convert the key with `openssl pkcs8 -topk8 -nocrypt`");
    }
    return KeyFactory.getInstance(algorithm)
        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem.group(1))));
  }
}
