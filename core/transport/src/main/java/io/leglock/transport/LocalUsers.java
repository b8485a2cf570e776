package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Authenticates a server on this machine, which has no certificate, by the user that runs it. */
final class LocalUsers {
  private static final int ROOT_USER_ID = 0;
  private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
  private static final List<Path> SOCKET_TABLES =
      List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));
  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int REMOTE_ADDRESS_COLUMN = 2;
  private static final int USER_ID_COLUMN = 7;
  private static final int INODE_COLUMN = 9;

  private LocalUsers() {}

  /** Throws if the peer is on this Linux machine, and runs neither as this user nor as root. */
  static void verifyPeerUser(Channel channel, Address claimedAddress) {
    boolean isLocal =
        channel instanceof EpollDomainSocketChannel
            || (channel.remoteAddress() instanceof InetSocketAddress remote
                && remote.getAddress().isLoopbackAddress());
    if (!isLocal || !Files.isDirectory(PROCESS_DIRECTORY)) {
      return;
    }
    try {
      int expectedId = (int) Files.getAttribute(PROCESS_DIRECTORY, "unix:uid");
      int peerId =
          channel instanceof EpollDomainSocketChannel socket
              ? socket.peerCredentials().uid()
              : findTcpPeerUserId(channel);
      if (peerId != expectedId && peerId != ROOT_USER_ID) {
        throw new LinkException(
            LinkError.WRONG_IDENTITY,
            "%s runs as user ID %d: expected %d. Servers of different users need TLS"
                .formatted(claimedAddress, peerId, expectedId));
      }
    } catch (IOException e) {
      throw new LinkException(
          LinkError.WRONG_IDENTITY, "cannot find the user of " + claimedAddress + ": " + e);
    }
  }

  private static int findTcpPeerUserId(Channel channel) throws IOException {
    String peerSuffix = formatAddressSuffix((InetSocketAddress) channel.remoteAddress());
    String ownSuffix = formatAddressSuffix((InetSocketAddress) channel.localAddress());
    for (Path table : SOCKET_TABLES.stream().filter(Files::isReadable).toList()) {
      try (Stream<String> lines = Files.lines(table)) {
        // A closed socket has no inode, and is listed as root's.
        Optional<String[]> peerRow =
            lines
                .filter(line -> line.contains(peerSuffix))
                .map(line -> line.strip().split(" +"))
                .filter(
                    row ->
                        row[LOCAL_ADDRESS_COLUMN].endsWith(peerSuffix)
                            && row[REMOTE_ADDRESS_COLUMN].endsWith(ownSuffix)
                            && !row[INODE_COLUMN].equals("0"))
                .findFirst();
        if (peerRow.isPresent()) {
          return Integer.parseUnsignedInt(peerRow.get()[USER_ID_COLUMN]);
        }
      }
    }
    throw new IOException(SOCKET_TABLES + " list no open socket at " + channel.remoteAddress());
  }

  /** Formats the last four address bytes and the port, which both socket tables show alike. */
  private static String formatAddressSuffix(InetSocketAddress address) {
    ByteBuffer bytes =
        ByteBuffer.wrap(address.getAddress().getAddress()).order(ByteOrder.nativeOrder());
    return "%08X:%04X".formatted(bytes.getInt(bytes.limit() - Integer.BYTES), address.getPort());
  }
}
