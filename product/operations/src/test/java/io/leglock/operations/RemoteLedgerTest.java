package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemoteLedgerTest {
  @Test
  void localDataDirectoryProvesNothingForAVenueOffLoopback(@TempDir Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    Provisioner.provisionLocal(directory, new ClusterSpec().setVenueCount(1));
    try (Socket nonListeningSocket = new Socket()) {
      nonListeningSocket.bind(new InetSocketAddress(0));
      // The wildcard address is no loopback address, but reaches only this machine.
      ProcessConfig venue =
          new ProcessConfig(
              "V00",
              "0.0.0.0",
              1,
              nonListeningSocket.getLocalPort(),
              0,
              null,
              false,
              null,
              Map.of());
      Path ledger = Files.createDirectories(directory.getDataDirectory(venue).resolve("ledger"));

      assertThatThrownBy(() -> new AdminClient(directory).isCurrentLedger(venue, ledger))
          .hasMessageContaining("ledger serve-digest");
    }
  }
}
