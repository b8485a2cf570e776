package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.V00;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.leglock.protocol.actor.Address;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalUserTest {
  private static final int OTHER_USER_ID = 65_534;
  private static final String PEER_SCRIPT =
      """
      import os, socket, sys
      user_id, family, port, frame = sys.argv[1:]
      peer_address = ("127.0.0.1", int(port)) if family == "AF_INET" else f"\\0leglock-127.0.0.1:{port}"
      os.setuid(int(user_id))
      peer = socket.socket(getattr(socket, family))
      peer.settimeout(30)
      peer.connect(peer_address)
      peer.sendall(bytes.fromhex(frame))
      print(peer.recv(1024))
      """;

  @RegisterExtension final TestHosts hosts = new TestHosts();

  @ParameterizedTest
  @ValueSource(strings = {"AF_INET", "AF_UNIX"})
  void anotherUserCanConnectOnlyAsAClient(String family) throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "changing the user needs root");
    assumeTrue(family.equals("AF_INET") || Epoll.isAvailable(), "a Unix socket needs epoll");
    hosts.startHost(
        hosts.createSettings(C0).withUnixSockets(), LinkTimeouts.DEFAULT, new RecordingActor());

    assertThat(exchangeHandshakes(OTHER_USER_ID, family, V00))
        .contains("V00 runs as user ID 65534");
    assertThat(exchangeHandshakes(OTHER_USER_ID, family, Address.ofClient(0)))
        .contains(TestHosts.CLUSTER_ID);
    assertThat(exchangeHandshakes(0, family, V00)).contains(TestHosts.CLUSTER_ID);
  }

  private String exchangeHandshakes(int userId, String family, Address sender) throws IOException {
    Handshake handshake =
        new Handshake(
            TestHosts.CLUSTER_ID, LinkRole.of(sender.role()), sender, RecoveryFence.Times.NONE);
    Process peer =
        new ProcessBuilder(
                "python3",
                "-c",
                PEER_SCRIPT,
                Integer.toString(userId),
                family,
                Integer.toString(hosts.getEndpoint(C0).port()),
                HexFormat.of().formatHex(RawPeer.encodeFrame(FrameKind.HANDSHAKE, handshake)))
            .redirectErrorStream(true)
            .start();
    return new String(peer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
