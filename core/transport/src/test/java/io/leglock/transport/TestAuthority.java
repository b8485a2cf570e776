package io.leglock.transport;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A certificate authority that writes PEM files under a test's directory. */
final class TestAuthority {
  final Path caFile;

  private final Path directory;
  private final X509Bundle root;

  TestAuthority(Path directory) throws Exception {
    this.directory = directory;
    root =
        new CertificateBuilder()
            .subject("CN=test-ca")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    caFile = writePem(root.getCertificatePEM());
  }

  TlsSettings issueCredentials(String processName, Path trustedCaFile) throws Exception {
    return issueCredentials(new CertificateBuilder(), processName, trustedCaFile, writePem(""));
  }

  /** Writes the certificate to {@code certificateFile}. */
  TlsSettings issueCredentials(
      CertificateBuilder builder, String processName, Path trustedCaFile, Path certificateFile)
      throws Exception {
    X509Bundle bundle = builder.subject("CN=" + processName).buildIssuedBy(root);
    return TlsSettings.forNode(
        new AuthorityFiles(trustedCaFile, trustedCaFile),
        Files.writeString(certificateFile, bundle.getCertificatePEM()),
        writePem(bundle.getPrivateKeyPEM()));
  }

  /** Overwrites the two files with a new key and its certificate. */
  void writeCredentials(
      CertificateBuilder builder, String processName, Path certificateFile, Path keyFile)
      throws Exception {
    X509Bundle bundle = builder.subject("CN=" + processName).buildIssuedBy(root);
    Files.writeString(certificateFile, bundle.getCertificatePEM());
    Files.writeString(keyFile, bundle.getPrivateKeyPEM());
  }

  private Path writePem(String text) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "", ".pem"), text);
  }
}
