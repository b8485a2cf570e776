package io.leglock.transport;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;

/**
 * Keeps a coordinator node whose data predates a recovery away from the other nodes. The Raft logs
 * may have started again before that recovery, so that equal terms and indexes name other entries.
 */
public interface RecoveryFence {
  /**
   * What a node tells its peers, in Unix milliseconds.
   *
   * @param validSinceMs the last recovery that its replicas took part in, or were created after
   * @param recoveredAtMs the last recovery that it knows to be complete
   */
  record Times(long validSinceMs, long recoveredAtMs) {
    static final Times NONE = new Times(0, 0);

    /** Returns whether this node's data misses the recovery that {@code other} knows. */
    public boolean predates(Times other) {
      return validSinceMs < other.recoveredAtMs;
    }

    void encode(Encoder out) {
      out.writeLong(validSinceMs).writeLong(recoveredAtMs);
    }

    static Times decode(Decoder in) {
      return new Times(in.readLong(), in.readLong());
    }
  }

  Times getTimes();

  /** Records a recovery that is complete. Any thread may call this. */
  void recordRecovery(long recoveredAtMs);
}
