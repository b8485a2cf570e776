package io.leglock.consensus;

import io.leglock.consensus.PeerMessage.Probe;
import java.util.Random;
import org.agrona.collections.LongHashSet;

/**
 * Keeps a vote or acknowledgement that its sender may have forgotten out of every later quorum.
 *
 * <p>With five replicas a restarted one can finish its probe without the leader, which still counts
 * its earlier acknowledgement. But any quorum also needs a replica that answered the probe. That
 * replica changed its restart token when it answered, and every message carries the token. On
 * seeing a changed token, the leader or candidate discards the replies it holds and starts a new
 * epoch. Only replies that echo the current epoch count.
 */
final class ReplyFence {
  private static final int MAX_SEEN_COUNT = 1024;

  private final Random random;
  private final LongHashSet seenValues = new LongHashSet();
  private long restartToken;
  private long epoch;

  ReplyFence(Random random) {
    this.random = random;
    restartToken = createNonce(random);
    epoch = createNonce(random);
  }

  static long createNonce(Random random) {
    return random.nextLong() >>> 1;
  }

  long getRestartToken() {
    return restartToken;
  }

  long getEpoch() {
    return epoch;
  }

  /** Starts a new epoch and returns true if {@code envelope} is the first sign of a restart. */
  boolean detectRestart(int sender, Envelope envelope) {
    boolean isRestart = recordValue(envelope.restartToken());
    if (envelope.message() instanceof Probe probe && recordValue(probe.nonce())) {
      restartToken = createNonce(random);
      isRestart = true;
    }
    if (isRestart) {
      epoch = createNonce(random);
    }
    return isRestart;
  }

  /**
   * Returns whether a token or nonce is new. Old ones are kept, so that delayed messages start no
   * epoch. Forgetting them costs one needless epoch each.
   */
  private boolean recordValue(long value) {
    if (seenValues.size() >= MAX_SEEN_COUNT) {
      seenValues.clear();
    }
    return seenValues.add(value);
  }
}
