package io.leglock.protocol.message.client;

import java.nio.charset.StandardCharsets;

/**
 * Decodes token names through a cache, so that a known name allocates nothing. Threads share the
 * cache without a lock, because strings are immutable and a lost store only costs an allocation.
 */
final class TokenNames {
  private static final int SLOT_BITS = 15;
  private static final int MAX_PROBE_COUNT = 4;
  private static final int MAX_CACHED_BYTES = 64;
  private static final int FIBONACCI_MULTIPLIER = 0x9E3779B9;
  private static final String[] NAMES = new String[(1 << SLOT_BITS) + MAX_PROBE_COUNT];

  private TokenNames() {}

  static String decodeName(byte[] buffer, int offset, int length) {
    if (length == 0) {
      return "";
    }
    int hash = 0;
    for (int index = 0; index < length; index++) {
      hash = (hash + buffer[offset + index]) * FIBONACCI_MULTIPLIER;
    }
    int firstSlot = hash >>> (Integer.SIZE - SLOT_BITS);
    int freeSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + MAX_PROBE_COUNT; slot++) {
      String cached = NAMES[slot];
      if (cached == null) {
        freeSlot = slot;
        break;
      }
      if (hasAsciiBytes(cached, buffer, offset, length)) {
        return cached;
      }
    }
    String name = new String(buffer, offset, length, StandardCharsets.UTF_8);
    if (length <= MAX_CACHED_BYTES && hasAsciiBytes(name, buffer, offset, length)) {
      NAMES[freeSlot] = name;
    }
    return name;
  }

  private static boolean hasAsciiBytes(String name, byte[] buffer, int offset, int length) {
    if (name.length() != length) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      if (name.charAt(index) != buffer[offset + index]) {
        return false;
      }
    }
    return true;
  }
}
