package io.leglock.transport;

/**
 * Tracks how long a connection has been idle or unanswered. It counts ticks of the event loop
 * instead of reading a clock, so a pause of this process is not blamed on the peer.
 */
final class LinkActivity {
  static final int TICK_MS = 200;

  private long ageMs;
  private long lastInputAgeMs;
  private long lastOutputAgeMs;
  private long firstUnansweredAgeMs = -1;
  private boolean isHeartbeatDue;

  void advanceTime(int tickMs) {
    ageMs += tickMs;
  }

  void onBytesReceived() {
    firstUnansweredAgeMs = -1;
  }

  void onMessagesReceived() {
    lastInputAgeMs = ageMs;
    isHeartbeatDue = true;
  }

  void onMessagesSent() {
    lastOutputAgeMs = ageMs;
    isHeartbeatDue = false;
    if (firstUnansweredAgeMs < 0) {
      firstUnansweredAgeMs = ageMs;
    }
  }

  /** Returns whether messages have arrived since the last frame was sent, and resets that. */
  boolean takeHeartbeatDue() {
    boolean wasDue = isHeartbeatDue;
    isHeartbeatDue = false;
    return wasDue;
  }

  long getAgeMs() {
    return ageMs;
  }

  /** Returns the time since the last message in either direction. */
  long getIdleMs() {
    return Math.min(getInputIdleMs(), getOutputIdleMs());
  }

  long getOutputIdleMs() {
    return ageMs - lastOutputAgeMs;
  }

  long getInputIdleMs() {
    return ageMs - lastInputAgeMs;
  }

  /** Returns the time since the first message after which nothing has arrived. */
  long getUnansweredMs() {
    return firstUnansweredAgeMs < 0 ? 0 : ageMs - firstUnansweredAgeMs;
  }
}
