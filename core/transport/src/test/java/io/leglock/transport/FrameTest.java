package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.message.MessageReader;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.commit.Confirm;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameTest {
  @Property(seed = "1", tries = 50)
  void messagesSurviveAnySplitOfTheStream(@ForAll long seed) {
    Random random = new Random(seed);
    List<Message> expected =
        random
            .longs(1 + random.nextInt(5_000))
            .<Message>mapToObj(sequence -> new Confirm(1, sequence))
            .toList();
    ByteBuf stream = encodeMessages(expected);
    int streamLength = stream.writerIndex();
    stream.writerIndex(0);

    FrameReader reader = new FrameReader();
    List<Message> decoded = new ArrayList<>();
    while (stream.readerIndex() < streamLength) {
      stream.writerIndex(Math.min(streamLength, stream.writerIndex() + 1 + random.nextInt(99)));
      Decoder payload =
          reader.readFrame(
              stream, FrameWriter.TARGET_FRAME_BYTES + 16 + MessageFraming.HEADER_BYTES);
      if (payload != null) {
        assertThat(FrameKind.decode(payload)).isEqualTo(FrameKind.MESSAGES);
        while (payload.hasRemaining()) {
          decoded.add(new MessageFraming().readMessage(payload, MessageReader.RECORDS));
        }
      }
    }
    assertThat(decoded).isEqualTo(expected);
  }

  @Test
  void noFrameWithAFlippedBitIsReturned() {
    ByteBuf frame = encodeMessages(List.of(new Hello(1, "token", 0)));
    FrameReader reader = new FrameReader();
    for (int bit = 0; bit < frame.readableBytes() * 8; bit++) {
      byte[] damaged = ByteBufUtil.getBytes(frame);
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      ByteBuf padded = Unpooled.wrappedBuffer(Arrays.copyOf(damaged, 2048));
      assertThatThrownBy(() -> reader.readFrame(padded, 1024))
          .isInstanceOfAny(MalformedDataException.class, LinkException.class);
    }
  }

  private static ByteBuf encodeMessages(List<Message> messages) {
    FrameWriter writer = new FrameWriter();
    messages.forEach(writer::appendMessage);
    ByteBuf frames = writer.drainFrames(ByteBufAllocator.DEFAULT);
    ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frames));
    frames.release();
    return copy;
  }
}
