package io.leglock.gateway.monitor;

import io.leglock.transport.TlsIdentity;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Verifies that a server's certificate names the process that owns the dialed port. The JDK
 * verifies only the host, which several parties can share.
 */
final class ProcessTrustManager extends X509ExtendedTrustManager {
  private static final String UNSUPPORTED_USE = "only the SSLEngine of a client is supported";

  private final X509ExtendedTrustManager delegate;
  private final Map<String, Integer> portsByName;

  /** {@code portsByName} must have a process before it is dialed. */
  ProcessTrustManager(Path caFile, Map<String, Integer> portsByName)
      throws IOException, GeneralSecurityException {
    KeyStore anchors = KeyStore.getInstance("JKS");
    anchors.load(null, null);
    for (X509Certificate certificate : TlsIdentity.readCertificates(caFile)) {
      anchors.setCertificateEntry("ca-" + anchors.size(), certificate);
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(anchors);
    delegate = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    this.portsByName = portsByName;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, engine);
    if (portsByName.entrySet().stream()
        .filter(entry -> entry.getValue() == engine.getPeerPort())
        .noneMatch(entry -> TlsIdentity.hasCommonName(chain[0], entry.getKey()))) {
      throw new CertificateException(
          "certificate subject is %s: expected the process whose httpPort is %d"
              .formatted(chain[0].getSubjectX500Principal(), engine.getPeerPort()));
    }
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED_USE);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED_USE);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED_USE);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED_USE);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    throw new CertificateException(UNSUPPORTED_USE);
  }
}
