package io.leglock.checker.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * One injected fault. Times are Unix microseconds. The fault may be in effect from {@code
 * startMicros} to {@code endMicros}, and certainly is from {@code activeMicros} to {@code
 * healMicros}.
 *
 * @param targets process names, such as C0 and V03
 * @param peers the other side of a partition, and otherwise empty
 * @param oneWay whether a partition drops only what the targets send to the peers
 * @param startMicros read before the injection
 * @param activeMicros read after the injection was confirmed
 * @param healMicros read before the fault was undone or the process was launched, or {@link #NEVER}
 * @param endMicros read after the fault was undone and the process served again, or {@link #NEVER}
 */
public record Fault(
    Kind kind,
    List<String> targets,
    List<String> peers,
    boolean oneWay,
    long startMicros,
    long activeMicros,
    long healMicros,
    long endMicros,
    String detail) {
  /** The largest integer that every JSON parser reads exactly. */
  public static final long NEVER = (1L << 53) - 1;

  /** What happened to the targets. */
  public enum Kind {
    KILL,
    PAUSE,
    PARTITION,
    /** The process was down, and returned with an old, empty or corrupt disk. */
    DISK_LOSS,
    DISK_FULL,
    SLOW_DISK,
    CLOCK_STEP,
    VENUE_CHANGE,
    /** The venue's schedule had it closed. */
    CLOSURE,
    OTHER;

    public boolean restartsProcess() {
      return this == KILL || this == DISK_LOSS;
    }

    public boolean breaksContact() {
      return restartsProcess() || this == PAUSE || this == PARTITION;
    }
  }

  public Fault {
    if (startMicros > activeMicros
        || activeMicros > healMicros
        || healMicros > endMicros
        || endMicros > NEVER) {
      throw new IllegalArgumentException(
          "startMicros %d, activeMicros %d, healMicros %d and endMicros %d must ascend up to %d"
              .formatted(startMicros, activeMicros, healMicros, endMicros, NEVER));
    }
  }

  /** Returns whether this fault stopped or disconnected a coordinator node. */
  public boolean disruptsCoordinator() {
    return kind.breaksContact()
        && Stream.concat(targets.stream(), peers.stream()).anyMatch(name -> name.startsWith("C"));
  }
}
