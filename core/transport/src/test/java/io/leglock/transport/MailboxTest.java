package io.leglock.transport;

import static io.leglock.transport.TestHosts.V00;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Batch;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class MailboxTest {
  private final List<Runnable> tasks = new ArrayList<>();
  private final Metrics metrics = new Metrics();
  private int deliveredCount;
  private final Mailbox mailbox =
      new Mailbox(tasks::add, (peer, message, sentNs) -> deliveredCount++, metrics);

  @Test
  void dropsMessagesOnlyWhileTheReceiverIsBehind() {
    sendAndDeliver(Mailbox.CAPACITY + 1);
    assertThat(deliveredCount).isEqualTo(Mailbox.CAPACITY);

    sendAndDeliver(1);
    assertThat(deliveredCount).isEqualTo(Mailbox.CAPACITY + 1);
    assertThat(metrics.getCounter("events", "event", "mailbox_overflow")).hasValue(1);
  }

  @Test
  void readsABatchOnTheReceivingThreadAfterEarlierMessages() {
    List<Message> received = new ArrayList<>();
    Mailbox ordered =
        new Mailbox(tasks::add, (peer, message, sentNs) -> received.add(message), metrics);
    ordered.send(V00, new Confirm(0, 0));
    ordered.sendBatch(
        new Batch<>() {
          @Override
          public int getSize() {
            return 1;
          }

          @Override
          public void forEach(BiConsumer<Address, Message> receiver) {
            receiver.accept(V00, new Confirm(0, received.size()));
          }
        });
    ordered.send(V00, new Confirm(0, 2));
    ordered.flush();

    tasks.forEach(Runnable::run);
    assertThat(received).containsExactly(new Confirm(0, 0), new Confirm(0, 1), new Confirm(0, 2));
  }

  private void sendAndDeliver(int messageCount) {
    Confirm confirm = new Confirm(0, 0);
    for (int index = 0; index < messageCount; index++) {
      mailbox.send(V00, confirm);
    }
    mailbox.flush();
    tasks.forEach(Runnable::run);
    tasks.clear();
  }
}
