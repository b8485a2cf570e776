package io.leglock.coordinator.throttle;

import io.leglock.protocol.message.session.LogonReply;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a shard within its sessions' throttle at one venue.
 *
 * <p>The venue counts a message when it arrives, which is after it was sent and before it was
 * answered. So a message occupies the budget from its sending until one window after its answer,
 * and no delay or pause can put more than the capacity into one window.
 *
 * <p>A new group sends its messages a log entry and a round trip after its admission. So admission
 * uses a forecast, which omits the messages that are about to leave the window.
 */
public final class SessionBudget {
  private static final long SLOT_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** One window, a slot for rounding and a slot for the drift of the venue's clock. */
  private static final int SLOT_COUNT = (int) (LogonReply.WINDOW_NS / SLOT_NS) + 2;

  /** The forecast's horizon with a log that adds no delay. */
  private static final int MIN_FORECAST_SLOT_COUNT = 20;

  /** A message is taken as lost once a heartbeat sent this much later has been answered. */
  private static final long MAX_REORDERING_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The value of {@code answeredTotal} at the end of each slot of the last window. */
  private final long[] answeredTotalBySlot = new long[SLOT_COUNT];

  private UnansweredMessages recentUnanswered = new UnansweredMessages();
  private UnansweredMessages olderUnanswered = new UnansweredMessages();
  private long olderSentBeforeNs;
  private long slotEndNs;
  private int slotIndex;
  private long sentTotal;
  private long answeredTotal;
  private long expiredTotal;
  private int setAsideCount;
  private int forecastSlotCount = MIN_FORECAST_SLOT_COUNT;

  /** A group sends its first message after one log entry, and its second after two. */
  public void setLogDelay(long logDelayNs) {
    forecastSlotCount =
        (int) Math.min(SLOT_COUNT - 1, MIN_FORECAST_SLOT_COUNT + logDelayNs * 3 / 2 / SLOT_NS);
  }

  /** Returns the messages that are unanswered, or were answered within the last window. */
  public int getUsage(long nowNs) {
    expireSlots(nowNs);
    return (int) (sentTotal - expiredTotal);
  }

  /** Returns the usage plus the set-aside messages that the imminent expiries do not cover. */
  public int getForecastUsage(long nowNs) {
    int usage = getUsage(nowNs);
    long expiringCount =
        answeredTotalBySlot[(slotIndex + forecastSlotCount) % SLOT_COUNT] - expiredTotal;
    return usage + (int) Math.max(0, setAsideCount - expiringCount);
  }

  public void setAside(int messageCount) {
    setAsideCount += messageCount;
  }

  public void cancelSetAside(int messageCount) {
    setAsideCount -= messageCount;
  }

  public void onSent(long sequence) {
    sentTotal++;
    recentUnanswered.addMessage(sequence);
  }

  public boolean isUnanswered(long sequence) {
    return recentUnanswered.containsMessage(sequence) || olderUnanswered.containsMessage(sequence);
  }

  public void onAnswered(long sequence, long nowNs) {
    if (olderUnanswered.removeMessage(sequence) || recentUnanswered.removeMessage(sequence)) {
      startWindow(1, nowNs);
    }
  }

  /** Counts the messages that an earlier leader left in the venue's current window. */
  public void inheritUsage(int messageCount, long nowNs) {
    sentTotal += messageCount;
    startWindow(messageCount, nowNs);
  }

  /** Frees the messages that were lost or need no answer. */
  public void onHeartbeatAnswered(long heartbeatSentNs, long nowNs) {
    if (heartbeatSentNs - olderSentBeforeNs < MAX_REORDERING_NS) {
      return;
    }
    UnansweredMessages delivered = olderUnanswered;
    startWindow(delivered.removeAllMessages(), nowNs);
    olderUnanswered = recentUnanswered;
    recentUnanswered = delivered;
    olderSentBeforeNs = nowNs;
  }

  private void startWindow(int messageCount, long nowNs) {
    expireSlots(nowNs);
    answeredTotal += messageCount;
  }

  private void expireSlots(long nowNs) {
    slotEndNs = Math.max(slotEndNs, nowNs - SLOT_COUNT * SLOT_NS);
    for (; slotEndNs <= nowNs; slotEndNs += SLOT_NS) {
      answeredTotalBySlot[slotIndex] = answeredTotal;
      slotIndex = (slotIndex + 1) % SLOT_COUNT;
      expiredTotal = answeredTotalBySlot[slotIndex];
    }
  }
}
