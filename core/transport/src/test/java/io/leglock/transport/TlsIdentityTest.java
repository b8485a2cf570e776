package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TlsIdentityTest {
  @ParameterizedTest
  @EnumSource(names = {"ecp256", "rsa2048"})
  void readsPkcs8AndNamesTheFileOfAnyOtherKey(Algorithm algorithm, @TempDir Path directory)
      throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=C0")
            .algorithm(algorithm)
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Path certificateFile =
        Files.writeString(directory.resolve("certificate.pem"), bundle.getCertificatePEM());
    Path keyFile = Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM());
    TlsIdentity identity = TlsIdentity.readFiles(certificateFile, keyFile);
    assertThat(identity.createServerContext().isServer()).isTrue();

    Files.writeString(keyFile, bundle.getPrivateKeyPEM().replace("PRIVATE", "ENCRYPTED PRIVATE"));
    assertThatThrownBy(() -> TlsIdentity.readFiles(certificateFile, keyFile))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(keyFile.toString(), "expected BEGIN PRIVATE KEY");
  }
}
