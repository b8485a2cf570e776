package io.leglock.runtime.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import java.io.FileInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionBurstTest {
  private static final int DESCRIPTOR_LIMIT = 1024;
  private static final int CONNECTION_COUNT = 1200;

  @Test
  void serverCanOpenFilesWhileItAcceptsMoreConnectionsThanItHasDescriptors() throws Exception {
    Process server =
        new ProcessBuilder(
                "prlimit",
                "--nofile=" + DESCRIPTOR_LIMIT,
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                PausedServer.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<Socket> clients = new ArrayList<>();
    try {
      int port = Integer.parseInt(server.inputReader(StandardCharsets.UTF_8).readLine());
      while (clients.size() < CONNECTION_COUNT) {
        clients.add(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      server.getOutputStream().close();

      assertThat(server.onExit().get(60, TimeUnit.SECONDS).exitValue()).isZero();
    } finally {
      server.destroyForcibly();
      for (Socket client : clients) {
        client.close();
      }
    }
  }

  /** Blocks until its standard input ends, and exits with 1 if it cannot open a file. */
  static final class PausedServer {
    public static void main(String[] arguments) throws InterruptedException {
      CountDownLatch remainingConnections = new CountDownLatch(CONNECTION_COUNT);
      TcpServer server = new TcpServer("test", 1);
      server.bindPort(
          new Endpoint("127.0.0.1", 0),
          null,
          16_384,
          new Metrics(),
          (channel, usage) -> {
            try {
              System.in.readAllBytes();
              new FileInputStream("/dev/null").close();
            } catch (IOException e) {
              Runtime.getRuntime().halt(1);
            }
            remainingConnections.countDown();
          });
      System.out.println(server.getPort());
      remainingConnections.await();
    }
  }
}
