package io.leglock.transport;

import static io.leglock.transport.TestHosts.V00;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MailboxTest {
  private final List<Runnable> tasks = new ArrayList<>();
  private final Metrics metrics = new Metrics();
  private int deliveredCount;
  private final Mailbox mailbox =
      Mailbox.createForwarding(tasks::add, (peer, message, sentNs) -> deliveredCount++, metrics);

  @Test
  void dropsMessagesOnlyWhileTheReceiverIsBehind() {
    sendBatch(Mailbox.CAPACITY);
    sendAndDeliver(1);
    assertThat(deliveredCount).isEqualTo(Mailbox.CAPACITY);

    sendAndDeliver(1);
    assertThat(deliveredCount).isEqualTo(Mailbox.CAPACITY + 1);
    assertThat(metrics.getCounter("events", "event", "mailbox_overflow")).hasValue(1);
  }

  private void sendBatch(int messageCount) {
    Confirm confirm = new Confirm(0, 0);
    for (int index = 0; index < messageCount; index++) {
      mailbox.send(V00, confirm);
    }
    mailbox.flush();
  }

  private void sendAndDeliver(int messageCount) {
    sendBatch(messageCount);
    tasks.forEach(Runnable::run);
    tasks.clear();
  }
}
