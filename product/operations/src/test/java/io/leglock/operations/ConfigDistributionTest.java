package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigDistributionTest {
  @Test
  void warnsOnlyOfThePausedProcess(@TempDir Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    ClusterConfig config =
        Provisioner.provisionLocal(directory, new ClusterSpec().setNodeCount(1).setVenueCount(1));
    AtomicLong nextRevision = new AtomicLong(config.revision() - 1);
    HttpServer venue = HttpServer.create(getHttpAddress(config.getProcess("V00")), 0);
    venue.createContext(
        "/metrics",
        exchange -> {
          byte[] body =
              ("leglock_config_revision " + nextRevision.getAndIncrement())
                  .getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    venue.start();
    List<String> lines = new ArrayList<>();
    try (ServerSocket pausedNode = new ServerSocket()) {
      pausedNode.bind(getHttpAddress(config.getProcess("C0")));

      new ConfigClient(directory, Duration.ofMinutes(1), lines::add)
          .awaitDistribution(config, /* needsCompletion= */ false);
    } finally {
      venue.stop(0);
    }

    assertThat(lines).last().asString().startsWith("Warning: 1 processes").contains("C0");
  }

  private static InetSocketAddress getHttpAddress(ProcessConfig process) {
    return new InetSocketAddress(process.host(), process.httpPort());
  }
}
