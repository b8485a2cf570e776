package io.leglock.runtime.tcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks the arrival time of each byte around a stall of one event loop. */
@Timeout(60)
class StallArrivalTest {
  private static final long STALL_MS = 2_000;

  /** Above any scheduling delay, and below the stall. */
  private static final long MAX_ERROR_NS = TimeUnit.MILLISECONDS.toNanos(STALL_MS / 2);

  private record Connection(Socket client, Channel channel) {}

  private final BlockingQueue<Channel> channels = new LinkedBlockingQueue<>();
  private final BlockingQueue<Long> arrivalTimesNs = new LinkedBlockingQueue<>();
  private final List<Socket> clients = new ArrayList<>();
  private final CompletableFuture<Void> stallEnd = new CompletableFuture<>();
  private TcpServer server;

  @AfterEach
  void closeSockets() throws IOException {
    stallEnd.complete(null);
    for (Socket client : clients) {
      client.close();
    }
    server.close();
  }

  @Test
  void stallOfAnotherEventLoopDoesNotAgeInput() throws Exception {
    startServer(2);
    Connection stalled = openConnection();
    Connection running = openConnection();
    blockEventLoop(stalled.channel());
    Thread.sleep(STALL_MS);

    long sentNs = sendByte(running.client());

    assertThat(arrivalTimesNs.take()).isGreaterThan(sentNs - MAX_ERROR_NS);
  }

  @Test
  void inputFromBeforeTheEndOfAStallIsOldAndLaterInputIsNew() throws Exception {
    startServer(1);
    Connection early = openConnection();
    Connection late = openConnection();
    CompletableFuture<Long> lateSentNs = new CompletableFuture<>();
    early
        .channel()
        .pipeline()
        .addBefore(
            "recorder",
            null,
            new SimpleChannelInboundHandler<ByteBuf>(/* autoRelease= */ false) {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf input)
                  throws IOException {
                lateSentNs.complete(sendByte(late.client()));
                context.fireChannelRead(input);
              }
            });
    blockEventLoop(early.channel());
    long earlySentNs = sendByte(early.client());
    Thread.sleep(STALL_MS);
    stallEnd.complete(null);

    assertThat(arrivalTimesNs.take()).isLessThan(earlySentNs + MAX_ERROR_NS);
    assertThat(arrivalTimesNs.take()).isGreaterThan(lateSentNs.join() - MAX_ERROR_NS);
  }

  @Test
  void stallOfTheListenerAgesOnlyTheConnectionsThatWaited() throws Exception {
    startServer(2);
    blockEventLoop(openConnection().channel().parent());
    long queuedSentNs = sendByte(openClient());
    Thread.sleep(STALL_MS);
    stallEnd.complete(null);
    assertThat(arrivalTimesNs.take()).isLessThan(queuedSentNs + MAX_ERROR_NS);

    long sentNs = sendByte(openClient());

    assertThat(arrivalTimesNs.take()).isGreaterThan(sentNs - MAX_ERROR_NS);
  }

  /** Most of the bytes wait in the client's socket until the server reads. */
  @Test
  void stallAgesTheBlockedOutputOfAConnectionThatWaited() throws Exception {
    startServer(2);
    blockEventLoop(openConnection().channel().parent());
    Socket client = openClient();
    int byteCount = 400_000;
    client.setSendBufferSize(byteCount);
    long sentNs = System.nanoTime();
    CompletableFuture<Void> write =
        CompletableFuture.runAsync(
            () ->
                assertThatCode(() -> client.getOutputStream().write(new byte[byteCount]))
                    .doesNotThrowAnyException());
    Thread.sleep(STALL_MS);
    stallEnd.complete(null);
    write.join();

    for (int index = 0; index < byteCount; index++) {
      assertThat(arrivalTimesNs.take()).as("byte %d", index).isLessThan(sentNs + MAX_ERROR_NS);
    }
  }

  /** The listener dates the connection, and the other loop registers it after its stall. */
  @Test
  void stallAgesAConnectionThatWaitedForItsEventLoop() throws Exception {
    startServer(2);
    Connection first = openConnection();
    openConnection();
    blockEventLoop(first.channel());
    long sentNs = sendByte(openClient());
    Thread.sleep(STALL_MS);
    stallEnd.complete(null);

    assertThat(arrivalTimesNs.take()).isLessThan(sentNs + MAX_ERROR_NS);
  }

  @Test
  void oneReadAfterBackPressureKeepsTheTimeOfEachPart() throws Exception {
    startServer(1);
    Connection connection = openConnection();
    setReading(connection.channel(), false);
    long firstSentNs = sendByte(connection.client());
    Thread.sleep(STALL_MS);
    long secondSentNs = sendByte(connection.client());
    setReading(connection.channel(), true);

    assertThat(arrivalTimesNs.take()).isLessThan(firstSentNs + MAX_ERROR_NS);
    assertThat(arrivalTimesNs.take()).isGreaterThan(secondSentNs - MAX_ERROR_NS);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/start-timeout-comes-early.md: a socket does not tell when a byte came",
      withExceptions = AssertionError.class)
  void inputFromTheEndOfAStallIsNew() throws Exception {
    startServer(1);
    Connection connection = openConnection();
    blockEventLoop(connection.channel());
    Thread.sleep(STALL_MS);
    long sentNs = sendByte(connection.client());
    stallEnd.complete(null);

    assertThat(arrivalTimesNs.take()).isGreaterThan(sentNs - MAX_ERROR_NS);
  }

  private void startServer(int eventLoopCount) {
    server = new TcpServer("test", eventLoopCount);
    server.bindPort(
        new Endpoint("127.0.0.1", 0),
        null,
        16,
        new Metrics(),
        (channel, usage) -> {
          ReadGate gate = channel.pipeline().get(ReadGate.class);
          channel
              .pipeline()
              .addLast(
                  "recorder",
                  new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                      for (int index = 0; index < input.readableBytes(); index++) {
                        arrivalTimesNs.add(gate.getArrivalNs());
                      }
                    }
                  });
          channels.add(channel);
        });
  }

  private Socket openClient() throws IOException {
    Socket client = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    client.setTcpNoDelay(true);
    clients.add(client);
    return client;
  }

  private Connection openConnection() throws Exception {
    return new Connection(openClient(), channels.take());
  }

  private void blockEventLoop(Channel channel) {
    CompletableFuture<Void> stallStart = new CompletableFuture<>();
    channel
        .eventLoop()
        .execute(
            () -> {
              stallStart.complete(null);
              stallEnd.join();
            });
    stallStart.join();
  }

  private static void setReading(Channel channel, boolean isReading) throws InterruptedException {
    channel
        .eventLoop()
        .submit(() -> channel.pipeline().get(ReadGate.class).setReading(isReading))
        .sync();
  }

  private static long sendByte(Socket client) throws IOException {
    client.getOutputStream().write(0);
    return System.nanoTime();
  }
}
