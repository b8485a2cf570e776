package io.leglock.transport;

import io.leglock.protocol.codec.Decoder;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the small writes of one connection by its measured round trip. A queue in the network or
 * at the peer lengthens the round trip, and so lowers the packet rate that causes it. See
 * journal/write-pacing.md.
 *
 * <p>PING and PONG frames only join writes of messages, so measuring sends no packet of its own.
 */
final class WritePacer {
  static final int MIN_WRITES_PER_PING = 8;
  static final long MIN_PING_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Bounds what a pause of either end, or a long distance, adds to later messages. */
  static final long MAX_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** On a fast network, the CPU time of a write and its read limits the rate instead. */
  static final long MIN_SPACING_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final int SMOOTHING_DIVISOR = 4;
  private static final long NO_PING = -1;

  private long roundTripNs;
  private long lastWriteNs;
  private long nextPingNs;
  private int writesUntilPing;
  private long receivedPingNs = NO_PING;
  private long pingArrivalNs;

  /** Returns the earliest time for a small write. */
  long getNextWriteNs() {
    return lastWriteNs + Math.max(roundTripNs, MIN_SPACING_NS);
  }

  /** Records a write of {@code output}, and adds the frames that are due to it. */
  void prepareWrite(FrameWriter output, long nowNs) {
    lastWriteNs = nowNs;
    if (writesUntilPing > 0) {
      writesUntilPing--;
    } else if (nowNs >= nextPingNs) {
      writesUntilPing = MIN_WRITES_PER_PING - 1;
      nextPingNs = nowNs + MIN_PING_INTERVAL_NS;
      output.appendFrame(FrameKind.PING).writeLong(nowNs);
    }
    if (receivedPingNs != NO_PING) {
      output.appendFrame(FrameKind.PONG).writeLong(receivedPingNs + nowNs - pingArrivalNs);
      receivedPingNs = NO_PING;
    }
  }

  void onPing(Decoder payload, long nowNs) {
    receivedPingNs = payload.readLong();
    pingArrivalNs = nowNs;
  }

  void onPong(Decoder payload, long nowNs) {
    long sampleNs = Math.max(0, Math.min(nowNs - payload.readLong(), MAX_ROUND_TRIP_NS));
    roundTripNs += (sampleNs - roundTripNs) / SMOOTHING_DIVISOR;
  }
}
