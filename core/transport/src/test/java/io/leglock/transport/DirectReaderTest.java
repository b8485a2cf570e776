package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Rejection;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A client on the JDK's TLS, whose records the test can hold, split and damage. */
class DirectReaderTest {
  @RegisterExtension final TestHosts hosts = new TestHosts();

  private final ByteArrayOutputStream heldRecords = new ByteArrayOutputStream();
  private boolean isHolding;
  private RecordingActor lane;
  private Socket tcpSocket;
  private SSLSocket tlsSocket;
  private RawPeer client;

  @BeforeEach
  void connectClient(@TempDir Path directory) throws Exception {
    TestAuthority authority = new TestAuthority(directory);
    lane =
        hosts.startHost(
            hosts.createSettings(C0).withTls(authority.issueCredentials("C0", authority.caFile)));
    int port = hosts.getEndpoint(C0).port();
    tcpSocket =
        new Socket(InetAddress.getLoopbackAddress(), port) {
          @Override
          public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
              @Override
              public void write(byte[] bytes, int offset, int length) throws IOException {
                (isHolding ? heldRecords : out).write(bytes, offset, length);
              }
            };
          }
        };
    tlsSocket =
        (SSLSocket)
            createContext(authority.caFile)
                .getSocketFactory()
                .createSocket(tcpSocket, "localhost", port, /* autoClose= */ false);
    client = new RawPeer(tlsSocket);
    client.exchangeHandshakes(Address.ofClient(0));
  }

  @AfterEach
  void closeClient() throws IOException {
    tcpSocket.close();
  }

  @Test
  void deliversRecordsThatAreSplitAnywhere() throws Exception {
    Random random = new Random(1);
    int[] lengths = random.ints(200, 0, 15).map(exponent -> 20_000 >> exponent).toArray();
    isHolding = true;
    for (int index = 0; index < lengths.length; index++) {
      client.writeMessage(createHello(index, lengths[index]));
    }
    byte[] records = takeRecords();

    for (int offset = 0; offset < records.length; ) {
      int length = Math.min(1 + random.nextInt(1 << random.nextInt(17)), records.length - offset);
      tcpSocket.getOutputStream().write(records, offset, length);
      offset += length;
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(300));
    }

    for (int index = 0; index < lengths.length; index++) {
      assertThat(takeNext(lane.deliveries).message()).isEqualTo(createHello(index, lengths[index]));
    }
  }

  @Test
  void theChannelCompletesARecordAtTheEndOfTheStream() throws Exception {
    isHolding = true;
    client.writeMessage(createHello(1, 10));
    client.writeMessage(createHello(2, 1_000));
    byte[] records = takeRecords();
    tcpSocket.getOutputStream().write(records, 0, 500);
    assertThat(takeNext(lane.deliveries).message()).isEqualTo(createHello(1, 10));

    // The paused host then gets the input and the hang-up in one event.
    CompletableFuture<Boolean> pause = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    lane.host.execute(
        () -> {
          pause.complete(true);
          release.join();
        });
    try {
      pause.join();
      tcpSocket.getOutputStream().write(records, 500, records.length - 500);
      tcpSocket.shutdownOutput();
    } finally {
      release.complete(true);
    }

    assertThat(takeNext(lane.deliveries).message()).isEqualTo(createHello(2, 1_000));
    takeNext(lane.disconnects);
  }

  @Test
  void aDamagedRecordClosesTheConnection() throws Exception {
    isHolding = true;
    client.writeMessage(createHello(1, 10));
    byte[] records = takeRecords();
    records[records.length - 1] ^= 1;

    tcpSocket.getOutputStream().write(records, 0, records.length);

    lane.waitForError(LinkError.TLS_FAILURE);
    takeNext(lane.disconnects);
    assertThat(lane.deliveries).isEmpty();
  }

  @Test
  void aCloseNotifyEndsTheConnectionAfterTheEarlierRecords() throws Exception {
    isHolding = true;
    client.writeMessage(createHello(1, 10));
    tlsSocket.shutdownOutput();
    byte[] records = takeRecords();

    tcpSocket.getOutputStream().write(records, 0, records.length);

    assertThat(takeNext(lane.deliveries).message()).isEqualTo(createHello(1, 10));
    takeNext(lane.disconnects);
  }

  @Test
  void bothDirectionsContinueAfterAKeyUpdate() throws Exception {
    tlsSocket.startHandshake(); // In TLS 1.3, this requests a key update.
    client.writeMessage(createHello(1, 10));
    Address sender = takeNext(lane.deliveries).sender();

    Rejection reply = new Rejection(1, ErrorCode.INVALID, "detail");
    lane.sendMessage(sender, reply);

    assertThat(client.readMessage()).isEqualTo(reply);
  }

  private byte[] takeRecords() {
    isHolding = false;
    return heldRecords.toByteArray();
  }

  private static Hello createHello(int requestId, int tokenLength) {
    return new Hello(requestId, "x".repeat(tokenLength), 0);
  }

  private static SSLContext createContext(Path caFile) throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    trusted.setCertificateEntry("ca", TlsIdentity.readFirstCertificate(caFile));
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
