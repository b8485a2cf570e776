package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leglock.protocol.codec.Decoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.Test;

class WritePacerTest {
  private static final long MS = 1_000_000;

  private final WritePacer sender = new WritePacer();
  private final WritePacer receiver = new WritePacer();
  private final FrameReader reader = new FrameReader();
  private long nowNs = 1_000 * MS;
  private int pingCount;

  @Test
  void spacingFollowsTheRoundTripAndExcludesThePeersIdleTime() {
    assertThat(sender.getNextWriteNs()).isLessThan(nowNs);
    assertThat(measureSpacingNs(/* oneWayNs= */ 3 * MS)).isCloseTo(6 * MS, within(MS / 100));
    assertThat(measureSpacingNs(/* oneWayNs= */ MS)).isCloseTo(2 * MS, within(MS / 100));
  }

  @Test
  void spacingIsBoundedForANearAndForADistantPeer() {
    assertThat(measureSpacingNs(/* oneWayNs= */ MS / 10)).isEqualTo(WritePacer.MIN_SPACING_NS);
    assertThat(measureSpacingNs(/* oneWayNs= */ 260 * MS))
        .isCloseTo(WritePacer.MAX_ROUND_TRIP_NS, within(MS / 100));
  }

  @Test
  void fewWritesCarryAPing() {
    for (int index = 0; index < 10 * WritePacer.MIN_WRITES_PER_PING; index++) {
      transferWrite(sender, receiver, WritePacer.MIN_PING_INTERVAL_NS);
    }
    assertThat(pingCount).isEqualTo(10);
  }

  /** The receiver answers each write after 30 ms. Its clock has another origin. */
  private long measureSpacingNs(long oneWayNs) {
    long lastWriteNs = 0;
    for (int index = 0; index < 400; index++) {
      lastWriteNs = nowNs;
      transferWrite(sender, receiver, oneWayNs);
      nowNs += 30 * MS;
      transferWrite(receiver, sender, oneWayNs);
    }
    return sender.getNextWriteNs() - lastWriteNs;
  }

  private void transferWrite(WritePacer source, WritePacer target, long oneWayNs) {
    FrameWriter output = new FrameWriter();
    source.prepareWrite(output, readClock(source));
    nowNs += oneWayNs;
    ByteBuf frames = output.drainFrames(UnpooledByteBufAllocator.DEFAULT);
    while (frames.isReadable()) {
      Decoder payload = reader.readFrame(frames, Handshake.MAX_FRAME_BYTES);
      if (FrameKind.decode(payload) == FrameKind.PING) {
        pingCount++;
        target.onPing(payload, readClock(target));
      } else {
        target.onPong(payload, readClock(target));
      }
    }
    frames.release();
  }

  private long readClock(WritePacer pacer) {
    return pacer.equals(sender) ? nowNs : nowNs + 777_777 * MS;
  }
}
