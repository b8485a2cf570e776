package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.Throttled;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThrottledVenueTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();

  @Test
  void sendsAQueuedReserveWithinItsLease() {
    assertThat(listMessagesAfterThrottling(40)).containsExactly(MessageType.RESERVE);
  }

  @Test
  void dropsAQueuedReserveAfterItsLease() {
    assertThat(listMessagesAfterThrottling(3_000)).containsExactly(MessageType.RELEASE);
  }

  private List<MessageType> listMessagesAfterThrottling(long durationMs) {
    script.submitGroup(ScriptedShard.createGroup(0, "a"));
    script.receiveFrom(1, new Throttled(0, 99));
    script.commitLog();
    script.advanceTime(durationMs);
    assertThat(script.takeVenueMessages(1)).isEmpty();

    script.answerLogons();
    script.advanceTime(1);
    return script.takeVenueMessages(1).stream().map(Message::getType).toList();
  }
}
