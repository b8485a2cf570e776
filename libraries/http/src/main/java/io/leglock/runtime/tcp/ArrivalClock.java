package io.leglock.runtime.tcp;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds from below the arrival time of a connection's unread bytes. A sample of the socket's
 * unread byte count proves that every later byte arrived after that sample. See
 * journal/bugs/pipelined-submission-starts-late.md.
 */
final class ArrivalClock {
  /** With this many unread bytes the receive window may be closed, which blocks the sender. */
  private static final int MIN_CONGESTED_BYTES = 32 << 10;

  /** The most that a blocked sender's socket is assumed to hold. Linux allows 4 MiB by default. */
  private static final int MAX_SEND_BUFFER_BYTES = 8 << 20;

  private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** This long after a stall's congestion first ends, the sender's socket counts as empty. */
  private static final long SENDER_DRAIN_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_SAMPLE_COUNT = 256;

  /** No byte from {@code position} on arrived before {@code timeNs}. */
  private record Sample(long position, long timeNs) {}

  /** Ascending by position. While it is not empty, the first one covers the next unread byte. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);

  private long readPosition;
  private long lastReadNs;

  /** When the socket was first uncongested after the latest stall, or null until then. */
  private @Nullable Long uncongestedNs;

  /** The end of the bytes that the sender's socket may have held during the latest stall. */
  private long senderEndPosition;

  /** {@code connectedNs} is the earliest time at which the connection entered the accept queue. */
  ArrivalClock(long connectedNs) {
    lastReadNs = connectedNs;
  }

  /** Returns whether the caller must keep adding samples. */
  boolean hasBacklog() {
    return !samples.isEmpty();
  }

  /** Returns how many of the next {@code byteCount} bytes share the sample of the first. */
  int countBytesOfOneAge(int byteCount) {
    for (Sample sample : samples) {
      if (sample.position() > readPosition) {
        return (int) Math.min(byteCount, sample.position() - readPosition);
      }
    }
    return byteCount;
  }

  /**
   * Returns the earliest arrival time of the {@code byteCount} bytes that were just read.
   *
   * @param inputNs that time if the connection has no backlog, from {@link InputDelay}
   */
  long recordRead(int byteCount, int unreadBytes, long inputNs, long nowNs) {
    long arrivalNs = samples.isEmpty() ? inputNs : samples.remove().timeNs();
    while (!samples.isEmpty() && samples.element().position() <= readPosition) {
      arrivalNs = samples.remove().timeNs();
    }
    if (byteCount + unreadBytes >= MIN_CONGESTED_BYTES
        && Math.min(nowNs - arrivalNs, nowNs - lastReadNs) >= MIN_STALL_NS) {
      senderEndPosition = readPosition + byteCount + unreadBytes + MAX_SEND_BUFFER_BYTES;
      uncongestedNs = null;
      samples.clear();
    }
    samples.addFirst(new Sample(readPosition, arrivalNs));
    readPosition += byteCount;
    lastReadNs = nowNs;
    return arrivalNs;
  }

  /**
   * Records that the socket had at most {@code unreadBytes} at {@code nowNs}.
   *
   * @param isReading false under back pressure
   */
  void addSample(int unreadBytes, boolean isReading, long inputNs, long nowNs) {
    if (uncongestedNs == null && isReading && unreadBytes < MIN_CONGESTED_BYTES) {
      uncongestedNs = nowNs;
    } else if (uncongestedNs != null && nowNs - uncongestedNs >= SENDER_DRAIN_NS) {
      senderEndPosition = 0;
    }
    long position = Math.max(readPosition + unreadBytes, senderEndPosition);
    if (isReading && position == readPosition) {
      samples.clear();
      return;
    }
    if (samples.isEmpty()) {
      samples.add(new Sample(readPosition, inputNs));
    }
    while (!samples.isEmpty() && samples.getLast().position() >= position) {
      samples.removeLast();
    }
    if (samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(new Sample(position, nowNs));
    }
  }
}
