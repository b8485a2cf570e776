package io.leglock.runtime.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class AcceptQueueTest {
  private static final int CONNECTION_COUNT = 400;

  /** The low descriptor limit makes the listener accept small batches. */
  @Test
  void waitInTheAcceptQueueCountsTowardTheArrivalTime() throws Exception {
    String java = ProcessHandle.current().info().command().orElseThrow();
    String classPath = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder("prlimit", "--nofile=1024", java, "-cp", classPath, getClass().getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      assertThat(process.onExit().get(120, TimeUnit.SECONDS).exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws Exception {
    CompletableFuture<Long> resumeNs = new CompletableFuture<>();
    BlockingQueue<Long> arrivalTimesNs = new LinkedBlockingQueue<>();
    TcpServer server = new TcpServer("test", 1);
    server.bindPort(
        new Endpoint("127.0.0.1", 0),
        null,
        16_384,
        new Metrics(),
        (channel, usage) -> {
          resumeNs.join();
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
          ReadGate gate = channel.pipeline().get(ReadGate.class);
          channel
              .pipeline()
              .addLast(
                  new SimpleChannelInboundHandler<Object>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, Object input) {
                      arrivalTimesNs.add(gate.getArrivalNs());
                    }
                  });
        });
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      try (Socket client = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        client.getOutputStream().write(0);
      }
    }
    Thread.sleep(200);
    resumeNs.complete(System.nanoTime());
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      assertThat(arrivalTimesNs.take()).isLessThan(resumeNs.join());
    }
  }
}
