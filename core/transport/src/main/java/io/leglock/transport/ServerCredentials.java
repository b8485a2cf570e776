package io.leglock.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's key, certificate and CAs, which follow their files through a renewal. New connections
 * use the renewed ones, and open connections continue. It is thread-safe.
 */
public final class ServerCredentials {
  private static final Logger LOG = LoggerFactory.getLogger(ServerCredentials.class);

  private final AuthorityFiles authorities;
  private final Path certificateFile;
  private final Path keyFile;
  private volatile Snapshot current;
  private List<ByteBuffer> lastFileContents;

  /** The credentials in use at one time. */
  record Snapshot(
      TlsIdentity identity,
      X509Certificate coordinatorCa,
      X509Certificate venueCa,
      SslContext dialerContext,
      SslContext acceptorContext,
      SslContext publicContext) {}

  ServerCredentials(AuthorityFiles authorities, Path certificateFile, Path keyFile) {
    this.authorities = authorities;
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    // The contents are read first, so that a change during the load is noticed.
    lastFileContents = readFileContents();
    current = loadSnapshot();
  }

  public X509Certificate getCertificate() {
    return current.identity.getCertificate();
  }

  public X509Certificate getAuthority(boolean isCoordinator) {
    return isCoordinator ? current.coordinatorCa : current.venueCa;
  }

  /** Returns the context for HTTP and FIX, which requests no client certificate. */
  public SslContext getPublicContext() {
    return current.publicContext;
  }

  /**
   * Adopts the files if they have changed and are a valid renewal. Otherwise, as in the middle of a
   * copy, it logs why and keeps the present credentials.
   */
  public synchronized void reloadChangedFiles() {
    List<ByteBuffer> contents = readFileContents();
    if (contents.equals(lastFileContents)) {
      return;
    }
    lastFileContents = contents;
    try {
      Snapshot renewed = loadSnapshot();
      verifyRenewal(renewed);
      current = renewed;
      LOG.info(
          "reloaded {}, which is valid until {}",
          certificateFile,
          getCertificate().getNotAfter().toInstant());
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      LOG.warn("kept the previous certificates, not {}: {}", certificateFile, e.getMessage());
    }
  }

  Snapshot getSnapshot() {
    return current;
  }

  private void verifyRenewal(Snapshot renewed) throws GeneralSecurityException {
    if (!renewed.coordinatorCa.getPublicKey().equals(current.coordinatorCa.getPublicKey())
        || !renewed.venueCa.getPublicKey().equals(current.venueCa.getPublicKey())) {
      throw new CertificateException("a CA has a new key, which needs a stop of the whole cluster");
    }
    X509Certificate certificate = renewed.identity.getCertificate();
    if (!certificate.getSubjectX500Principal().equals(getCertificate().getSubjectX500Principal())) {
      throw new CertificateException(
          "its subject is %s: expected %s"
              .formatted(
                  certificate.getSubjectX500Principal(),
                  getCertificate().getSubjectX500Principal()));
    }
    certificate.checkValidity();
    try {
      certificate.verify(renewed.coordinatorCa.getPublicKey());
    } catch (GeneralSecurityException notOfCoordinatorCa) {
      certificate.verify(renewed.venueCa.getPublicKey());
    }
    renewed.identity.verifyKeyPair();
  }

  private Snapshot loadSnapshot() {
    Path[] caFiles = {authorities.coordinatorCaFile(), authorities.venueCaFile()};
    TlsIdentity identity = TlsIdentity.readFiles(certificateFile, keyFile);
    SslContext dialerContext = TlsSettings.buildContext(identity.createClientBuilder(), caFiles);
    try {
      return new Snapshot(
          identity,
          TlsIdentity.readFirstCertificate(caFiles[0]),
          TlsIdentity.readFirstCertificate(caFiles[1]),
          dialerContext,
          // Clients have no certificate. A peer that claims a node's address must have one.
          TlsSettings.buildContext(
              identity.createServerBuilder().clientAuth(ClientAuth.OPTIONAL), caFiles),
          identity.createServerContext());
    } catch (IOException | CertificateException e) {
      throw new IllegalArgumentException(
          "cannot set up TLS with certificateFile " + certificateFile + ": " + e, e);
    }
  }

  /** A file that cannot be read counts as empty, and {@link #loadSnapshot} reports it. */
  private List<ByteBuffer> readFileContents() {
    List<ByteBuffer> contents = new ArrayList<>();
    for (Path file :
        List.of(
            certificateFile, keyFile, authorities.coordinatorCaFile(), authorities.venueCaFile())) {
      try {
        contents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
      } catch (IOException e) {
        contents.add(ByteBuffer.allocate(0));
      }
    }
    return contents;
  }
}
