package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.Hello;
import io.leglock.transport.RecordingActor.Refusal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class VersionHandshakeTest {
  private static final Hello HELLO = new Hello(1, "token", 0);

  @RegisterExtension final TestHosts hosts = new TestHosts();

  @Test
  void negotiatesTheHighestCommonVersion() {
    assertThat(new VersionRange(7, 9).negotiateVersion(new VersionRange(8, 11))).isEqualTo(9);
    assertThat(new VersionRange(8, 11).negotiateVersion(new VersionRange(7, 8))).isEqualTo(8);
  }

  @Test
  void noMessageTypeIsNewerThanTheSupportedVersions() {
    assertThat(MessageType.values())
        .allMatch(type -> type.getFirstVersion() <= VersionRange.SUPPORTED.max());
  }

  @Test
  void acceptsANewerPeerWithACommonVersionAndAnUnknownField() throws Exception {
    RecordingActor coordinator = hosts.startNode(C0);
    Handshake newer =
        new Handshake(new VersionRange(7, 8), "", LinkRole.GATEWAY, 0, 0, RecoveryFence.Times.NONE);
    try (RawPeer peer = RawPeer.connectTo(hosts.getEndpoint(C0))) {
      peer.writeBytes(
          RawPeer.encodeFrame(FrameKind.HANDSHAKE, out -> out.write(newer).writeString("new")));
      assertThat(Handshake.decode(peer.readUntilFrame(FrameKind.HANDSHAKE)).versions())
          .isEqualTo(VersionRange.SUPPORTED);
      peer.writeMessage(HELLO);
      assertThat(takeNext(coordinator.deliveries).message()).isEqualTo(HELLO);
    }
  }

  @Test
  void reportsTheRefusalOfAServerOfVersion6() throws Exception {
    Refusal refusal =
        dialRefusingServer(out -> out.writeString("wrong_version: wire version is 7: expected 6"));

    assertThat(refusal.reason()).isEqualTo(ConnectionRefusal.INCOMPATIBLE_VERSION);
    assertThat(refusal.detail()).contains("version 7", "upgrade Leglock on the listening side");
  }

  @Test
  void reportsAnUnknownReasonWithItsText() throws Exception {
    assertThat(dialRefusingServer(out -> out.writeString("a new reason").writeInt(99)))
        .isEqualTo(new Refusal(ConnectionRefusal.OTHER, "a new reason"));
  }

  private Refusal dialRefusingServer(Encodable errorBody) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      RecordingActor client =
          hosts.startHost(
              HostSettings.forClient(List.of(new Endpoint("127.0.0.1", server.getLocalPort()))));
      client.sendMessage(client.host.getSeedAddresses().get(0), HELLO);
      try (RawPeer peer = new RawPeer(server.accept())) {
        peer.readUntilFrame(FrameKind.HANDSHAKE);
        peer.writeBytes(RawPeer.encodeFrame(FrameKind.ERROR, errorBody));
        return takeNext(client.refusals);
      }
    }
  }
}
