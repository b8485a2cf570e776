package io.leglock.protocol.group;

/**
 * SipHash-2-4 of a sequence of little-endian words. Nobody who lacks the key can construct
 * collisions, which no hash of hash4j guarantees.
 */
final class SipHash {
  private long v0;
  private long v1;
  private long v2;
  private long v3;
  private long byteCount;

  SipHash(long firstKey, long secondKey) {
    reset(firstKey, secondKey);
  }

  SipHash reset(long firstKey, long secondKey) {
    byteCount = 0;
    v0 = firstKey ^ 0x736f6d6570736575L;
    v1 = secondKey ^ 0x646f72616e646f6dL;
    v2 = firstKey ^ 0x6c7967656e657261L;
    v3 = secondKey ^ 0x7465646279746573L;
    return this;
  }

  SipHash addWord(long word) {
    v3 ^= word;
    runRound();
    runRound();
    v0 ^= word;
    byteCount += Long.BYTES;
    return this;
  }

  long finishHash() {
    addWord(byteCount << (Long.SIZE - Byte.SIZE));
    v2 ^= 0xff;
    for (int round = 0; round < 4; round++) {
      runRound();
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private void runRound() {
    v0 += v1;
    v2 += v3;
    v1 = Long.rotateLeft(v1, 13) ^ v0;
    v3 = Long.rotateLeft(v3, 16) ^ v2;
    v0 = Long.rotateLeft(v0, 32) + v3;
    v2 += v1;
    v1 = Long.rotateLeft(v1, 17) ^ v2;
    v3 = Long.rotateLeft(v3, 21) ^ v0;
    v2 = Long.rotateLeft(v2, 32);
  }
}
