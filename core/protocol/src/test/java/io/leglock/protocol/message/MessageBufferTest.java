package io.leglock.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.session.SessionMessage;
import org.junit.jupiter.api.Test;

class MessageBufferTest {
  private static final Address VENUE = Address.ofVenue(3);

  private final MessageBuffer buffer = new MessageBuffer();
  private final MessageReader reader = new MessageReader();

  @Test
  void copiesAMessageWhoseBytesAreReused() {
    Encoder fields = new Encoder().write(new Confirm(2, 7));
    buffer.addMessage(VENUE, new EncodedMessage().wrap(MessageType.CONFIRM, 2, fields));
    fields.clear().write(new Confirm(1, 9));

    assertThat(buffer.readMessage(0, reader).toRecord()).isEqualTo(new Confirm(2, 7));
  }

  @Test
  void forwardsEachMessageWithItsShardOrWithNone() {
    Message instruction = new SessionMessage(4, 1, new Confirm(2, 7));
    Message rejection = new Rejection(5, ErrorCode.OVERLOADED, "the queue is full");
    buffer.addMessage(VENUE, instruction);
    buffer.addMessage(Address.ofClient(0), rejection);

    assertThat(buffer.getEncodedMessage(0).toRecord()).isEqualTo(instruction);
    assertThat(buffer.getEncodedMessage(0).shard()).isEqualTo(2);
    assertThat(buffer.getEncodedMessage(1).toRecord()).isEqualTo(rejection);
    assertThat(buffer.getEncodedMessage(1).asShardMessage()).isNull();
  }

  @Test
  void keepsOrderAndPeersWhileItGrowsAndShrinks() {
    for (int messageCount : new int[] {17, 100_000, 40}) {
      for (int index = 0; index < messageCount; index++) {
        buffer.addMessage(Address.ofVenue(index), new Confirm(messageCount, index));
      }
      assertThat(buffer.getMessageCount()).isEqualTo(messageCount);
      for (int index = 0; index < messageCount; index++) {
        assertThat(buffer.getPeer(index)).isEqualTo(Address.ofVenue(index));
        assertThat(buffer.readMessage(index, reader).toRecord())
            .isEqualTo(new Confirm(messageCount, index));
      }
      buffer.clear();
      assertThatThrownBy(() -> buffer.readMessage(0, reader))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }
  }
}
