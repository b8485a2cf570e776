package io.leglock.transport;

import io.leglock.formats.Fixtures;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Inquiry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FrameFixtureTest {
  @Test
  void writesAFrameOfTwoMessages() throws IOException {
    FrameWriter writer = new FrameWriter();
    writer.appendMessage(new Inquiry(9, 300));
    writer.appendMessage(new Forgotten(9, 301));
    ByteBuf frame = writer.drainFrames(UnpooledByteBufAllocator.DEFAULT);
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();

    Fixtures.assertBytes("wire-frame", bytes);
  }
}
