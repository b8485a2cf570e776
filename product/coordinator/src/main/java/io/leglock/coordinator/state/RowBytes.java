package io.leglock.coordinator.state;

import java.util.Arrays;

/** Sizes the byte array of a reused row, which keeps what a usual group needs and no more. */
public final class RowBytes {
  /** Any group may have this many bytes of fills, which no limit counts. */
  public static final int GUARANTEED_FILL_BYTES = 256;

  private static final int INITIAL_BYTES = 240;
  private static final int MAX_RETAINED_BYTES = 640;
  private static final int ALIGNMENT = 64;

  private RowBytes() {}

  public static byte[] createArray() {
    return new byte[INITIAL_BYTES];
  }

  /** Returns a larger copy of {@code bytes} that holds {@code byteCount}. */
  public static byte[] growArray(byte[] bytes, int byteCount) {
    return Arrays.copyOf(bytes, (byteCount + ALIGNMENT) & -ALIGNMENT);
  }

  /** Loads the cache lines that a usual group occupies, and returns a sum of their bytes. */
  public static int prefetchArray(byte[] bytes) {
    return bytes[0] + bytes[ALIGNMENT] + bytes[2 * ALIGNMENT];
  }

  public static boolean isOversized(byte[] bytes) {
    return bytes.length > MAX_RETAINED_BYTES;
  }

  /** Returns what a group with {@code fillBytes} adds to the shard's limit on fills. */
  public static int countLimitedBytes(int fillBytes) {
    return fillBytes > GUARANTEED_FILL_BYTES ? fillBytes : 0;
  }
}
