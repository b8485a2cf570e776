package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ClientQuotas;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class ReconnectionTest extends FixGatewayFixture {
  /** Netty queues a write from another thread, so a later message would overtake it. */
  @Test
  void replyThatWasQueuedOnTheOldEventLoopIsSentFromTheNewOne() throws Exception {
    Metrics metrics = new Metrics();
    Grant grant = settings.accessPolicy().getPolicy().findGrant("secret");
    ListService lists = new ListService(grant, "token", () -> true, settings, client, metrics);
    FixSession session = new FixSession("A", () -> true, lists, null, metrics);
    EmbeddedChannel channel = new EmbeddedChannel();
    FixConnection connection =
        new FixConnection(
            channel, ClientQuotas.PROCESS.addConnection(channel, metrics), null, metrics);
    BlockingQueue<Runnable> oldTasks = new LinkedBlockingQueue<>();
    BlockingQueue<Runnable> newTasks = new LinkedBlockingQueue<>();
    try (FixPeer peer = new FixPeer(gateway.getPort(), "A")) {
      session.attachConnection(connection, oldTasks::add);
      receiveMessage(session, peer.formatMessage(LOGON));
      receiveMessage(session, peer.formatMessage("35=M|34=2|66=a"));
      Runnable replyTask = oldTasks.take();
      session.detachConnection();

      channel = new EmbeddedChannel();
      connection =
          new FixConnection(
              channel, ClientQuotas.PROCESS.addConnection(channel, metrics), null, metrics);
      session.attachConnection(connection, newTasks::add);
      receiveMessage(session, peer.formatMessage("35=A|34=3|98=0|108=300"));
      channel.releaseOutbound();
      replyTask.run();
      assertThat(channel.outboundMessages()).isEmpty();
      newTasks.remove().run();
      assertThat(channel.finishAndReleaseAll()).isTrue();
    }
  }

  private static void receiveMessage(FixSession session, String text) throws Exception {
    session.receiveMessage(text.replace('|', '\001'), System.nanoTime());
  }
}
