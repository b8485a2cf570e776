package io.leglock.simulation.runtime;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Encoder;
import java.io.PrintStream;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hashes every message and fault of a run with its time, and optionally prints them. */
public final class Trace {
  private static final long HASH_MULTIPLIER = 0x100000001B3L;

  private final Scheduler scheduler;
  private final @Nullable PrintStream output;
  private long hash;

  public Trace(Scheduler scheduler, @Nullable PrintStream output) {
    this.scheduler = scheduler;
    this.output = output;
  }

  public long getHash() {
    return hash;
  }

  /** Records a rare event, such as a fault. */
  public void recordEvent(String description) {
    addToHash(scheduler.getNowNs() + description.hashCode());
    printLine(() -> "*** " + description);
  }

  public void printLine(Supplier<String> description) {
    if (output != null) {
      output.printf(Locale.ROOT, "%10.3f %s%n", scheduler.getNowNs() / 1e6, description.get());
    }
  }

  void recordMessage(Address sender, Address receiver, Encoder message) {
    addToHash(scheduler.getNowNs());
    addToHash(sender.hashCode());
    addToHash(receiver.hashCode());
    for (int index = 0; index < message.getLength(); index++) {
      addToHash(message.getBuffer()[index]);
    }
  }

  private void addToHash(long value) {
    hash = Long.rotateLeft(hash ^ value, 5) * HASH_MULTIPLIER;
  }
}
