package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.V00;
import static io.leglock.transport.TestHosts.takeNext;
import static io.leglock.transport.TestHosts.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.transport.RecordingActor.Delivery;
import io.netty.pkitesting.CertificateBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  private static final Hello HELLO = new Hello(1, "token", 0);

  @RegisterExtension final TestHosts hosts = new TestHosts();
  @TempDir Path directory;
  private TestAuthority authority;

  @BeforeEach
  void createAuthority() throws Exception {
    authority = new TestAuthority(directory);
  }

  @Test
  void nodesAuthenticateEachOtherAndClientsNeedNoCertificate() throws Exception {
    RecordingActor coordinator = startNode(C0, "C0");
    startNode(V00, "V00").sendMessage(C0, new Inquiry(0, 1));
    assertThat(takeNext(coordinator.deliveries)).isEqualTo(new Delivery(V00, new Inquiry(0, 1)));
    sendClientHello(TlsSettings.forClient(authority.caFile));
    assertThat(takeNext(coordinator.deliveries).message()).isEqualTo(HELLO);
  }

  @Test
  void aRestartedPeerIsAuthenticatedAgain() throws Exception {
    RecordingActor coordinator = startNode(C0, "C0");
    HostSettings settings =
        hosts.createSettings(V00).withTls(authority.issueCredentials("V00", authority.caFile));
    for (int index = 0; index < 3; index++) {
      RecordingActor venue = hosts.startHost(settings);
      venue.sendMessage(C0, new Inquiry(0, index));
      assertThat(takeNext(coordinator.deliveries).message()).isEqualTo(new Inquiry(0, index));
      venue.host.close();
    }
  }

  @Test
  void aVenueCertificateCannotClaimACoordinatorAddress() throws Exception {
    assertCoordinatorIsRejected(
        authority.issueCredentials("V01", authority.caFile), LinkError.WRONG_IDENTITY);
  }

  @Test
  void aPeerWithNoCertificateCannotClaimACoordinatorAddress() throws Exception {
    assertCoordinatorIsRejected(TlsSettings.forClient(authority.caFile), LinkError.WRONG_IDENTITY);
  }

  @Test
  void aCertificateOfAnotherAuthorityIsRejected() throws Exception {
    assertCoordinatorIsRejected(
        new TestAuthority(directory).issueCredentials("C0", authority.caFile),
        LinkError.TLS_FAILURE);
  }

  @Test
  void aPlainConnectionIsRejected() throws Exception {
    assertCoordinatorIsRejected(null, LinkError.TLS_FAILURE);
  }

  @Test
  void aClientSendsNoTokenToAServerWithAVenueCertificate() throws Exception {
    RecordingActor server = startNode(C0, "V00");
    sendClientHello(TlsSettings.forClient(authority.caFile)).waitForError(LinkError.WRONG_IDENTITY);
    waitUntil(() -> server.getConnectionCount() == 0);
    assertThat(server.deliveries).isEmpty();
  }

  @Test
  void aClientSendsNoTokenToAServerOfAnotherAuthority() throws Exception {
    RecordingActor server = startNode(C0, "C0");
    sendClientHello(TlsSettings.forClient(new TestAuthority(directory).caFile))
        .waitForError(LinkError.TLS_FAILURE);
    waitUntil(() -> server.getConnectionCount() == 0);
    assertThat(server.deliveries).isEmpty();
  }

  @Test
  void aPinningClientAcceptsOnlyTheExpiredCertificateThatItHolds() throws Exception {
    CertificateBuilder builder =
        new CertificateBuilder().notBefore(Instant.EPOCH).notAfter(Instant.EPOCH.plusSeconds(60));
    Path servedFile = directory.resolve("served.pem");
    Path otherFile = directory.resolve("other.pem");
    authority.issueCredentials(builder.copy(), "C0", authority.caFile, otherFile);
    RecordingActor server =
        hosts.startHost(
            hosts
                .createSettings(C0)
                .withTls(authority.issueCredentials(builder, "C0", authority.caFile, servedFile)));

    sendClientHello(TlsSettings.forPinningClient(authority.caFile, List.of(otherFile)))
        .waitForError(LinkError.TLS_FAILURE);
    assertThat(server.deliveries).isEmpty();

    sendClientHello(TlsSettings.forPinningClient(authority.caFile, List.of(servedFile)));
    assertThat(takeNext(server.deliveries).message()).isEqualTo(HELLO);
  }

  @Test
  void readsTheFirstCertificateOfAFileAndRejectsAnEmptyOne() throws Exception {
    Path file = directory.resolve("chain.pem");
    authority.issueCredentials(new CertificateBuilder(), "C0", authority.caFile, file);
    Files.writeString(file, Files.readString(file) + "\n" + Files.readString(authority.caFile));
    assertThat(TlsIdentity.hasCommonName(TlsIdentity.readFirstCertificate(file), "C0")).isTrue();

    Files.writeString(file, "");
    assertThatThrownBy(() -> TlsIdentity.readFirstCertificate(file))
        .hasMessage("no certificate found");
  }

  private void assertCoordinatorIsRejected(TlsSettings tls, LinkError expectedError)
      throws Exception {
    RecordingActor venue = startNode(V00, "V00");
    RecordingActor sender = hosts.startHost(hosts.createSettings(C0).withTls(tls));
    sender.sendMessage(V00, new Confirm(0, 1));
    venue.waitForError(expectedError);
    assertThat(takeNext(sender.disconnects)).isEqualTo(V00);
    assertThat(venue.deliveries).isEmpty();
  }

  private RecordingActor startNode(Address self, String certificateName) throws Exception {
    return hosts.startHost(
        hosts
            .createSettings(self)
            .withTls(authority.issueCredentials(certificateName, authority.caFile)));
  }

  private RecordingActor sendClientHello(TlsSettings tls) {
    RecordingActor client =
        hosts.startHost(HostSettings.forClient(List.of(hosts.getEndpoint(C0))).withTls(tls));
    client.sendMessage(client.host.getSeedAddresses().get(0), HELLO);
    return client;
  }
}
