package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.message.client.Hello;
import io.netty.pkitesting.CertificateBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class ServerCredentialsTest {
  private static final Hello HELLO = new Hello(1, "token", 0);

  @RegisterExtension final TestHosts hosts = new TestHosts();
  @TempDir Path directory;
  private TestAuthority authority;
  private Path certificateFile;
  private Path keyFile;

  @BeforeEach
  void createAuthority() throws Exception {
    authority = new TestAuthority(directory);
    certificateFile = directory.resolve("C0.pem");
    keyFile = directory.resolve("C0.key");
  }

  @Test
  void aRunningServerReplacesItsExpiredCertificate() throws Exception {
    authority.writeCredentials(createExpiredBuilder(), "C0", certificateFile, keyFile);
    TlsSettings tls = loadSettings();
    RecordingActor server = hosts.startHost(hosts.createSettings(C0).withTls(tls));
    assertThat(takeNext(sendHello().refusals).reason()).isEqualTo(ConnectionRefusal.TLS_FAILURE);

    authority.writeCredentials(new CertificateBuilder(), "C0", certificateFile, keyFile);
    tls.getServerCredentials().reloadChangedFiles();
    sendHello();

    assertThat(takeNext(server.deliveries).message()).isEqualTo(HELLO);
  }

  @Test
  void keepsItsCredentialsUntilTheFilesAreAValidRenewal() throws Exception {
    authority.writeCredentials(new CertificateBuilder(), "C0", certificateFile, keyFile);
    ServerCredentials credentials = loadSettings().getServerCredentials();
    TestAuthority otherAuthority = new TestAuthority(directory);
    Path uncopiedKeyFile = directory.resolve("new.key");
    String caText = Files.readString(authority.caFile);

    Files.writeString(certificateFile, "");
    assertNoReload(credentials);
    authority.writeCredentials(createExpiredBuilder(), "C0", certificateFile, keyFile);
    assertNoReload(credentials);
    authority.writeCredentials(new CertificateBuilder(), "C1", certificateFile, keyFile);
    assertNoReload(credentials);
    otherAuthority.writeCredentials(new CertificateBuilder(), "C0", certificateFile, keyFile);
    assertNoReload(credentials);
    Files.writeString(authority.caFile, Files.readString(otherAuthority.caFile));
    assertNoReload(credentials);
    Files.writeString(authority.caFile, caText);
    authority.writeCredentials(new CertificateBuilder(), "C0", certificateFile, uncopiedKeyFile);
    assertNoReload(credentials);

    Files.copy(uncopiedKeyFile, keyFile, StandardCopyOption.REPLACE_EXISTING);
    credentials.reloadChangedFiles();
    assertThat(credentials.getCertificate())
        .isEqualTo(TlsIdentity.readFirstCertificate(certificateFile));
  }

  private static void assertNoReload(ServerCredentials credentials) {
    X509Certificate previous = credentials.getCertificate();
    credentials.reloadChangedFiles();
    assertThat(credentials.getCertificate()).isSameAs(previous);
  }

  private static CertificateBuilder createExpiredBuilder() {
    return new CertificateBuilder()
        .notBefore(Instant.EPOCH)
        .notAfter(Instant.EPOCH.plusSeconds(60));
  }

  private TlsSettings loadSettings() {
    return TlsSettings.forNode(
        new AuthorityFiles(authority.caFile, authority.caFile), certificateFile, keyFile);
  }

  private RecordingActor sendHello() {
    RecordingActor client =
        hosts.startHost(
            HostSettings.forClient(List.of(hosts.getEndpoint(C0)))
                .withTls(TlsSettings.forClient(authority.caFile)));
    client.sendMessage(client.host.getSeedAddresses().get(0), HELLO);
    return client;
  }
}
