package io.leglock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class OldServerTest {
  private static final int ERROR_FRAME_KIND = 3;

  @Test
  void aSubmissionNamesTheSideToUpgrade() throws Exception {
    Group group =
        Group.of("A0001", "basket-1", List.of(Leg.of("V00", "S0001", Side.BUY, 1, BigDecimal.ONE)));
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ClientThreads threads = new ClientThreads(1);
        LeglockClient client =
            LeglockClient.connect(
                List.of(new Endpoint("127.0.0.1", server.getLocalPort())),
                ClientSettings.of("token"),
                null,
                threads)) {
      CompletableFuture<GroupResult> result = client.submit(group, Duration.ofSeconds(5));
      try (Socket socket = server.accept()) {
        refuseLikeVersion6(socket);

        assertThat(result.join().errorCode()).isEqualTo(ErrorCode.INVALID);
        assertThat(result.join().detail()).contains("upgrade Leglock on the listening side");
      }
    }
  }

  private static void refuseLikeVersion6(Socket socket) throws Exception {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    input.skipNBytes((long) input.readInt() + Integer.BYTES);
    byte[] payload =
        new Encoder()
            .writeInt(ERROR_FRAME_KIND)
            .writeString("wrong_version: wire version is 7: expected 6")
            .toByteArray();
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(payload.length);
    output.writeInt((int) checksum.getValue());
    output.write(payload);
  }
}
