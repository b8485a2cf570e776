package io.leglock.coordinator;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryFragment;

/** Joins the fragments of one {@link RecoveryChange} at a time. */
final class FragmentBuffer {
  /** The log entry must fit a frame between nodes. */
  private static final int MAX_BYTES = 63 << 20;

  private Encoder bytes = new Encoder();
  private long checksum;

  /**
   * Ignores a repeated fragment. Returns false if an earlier one is missing, or it does not fit.
   */
  boolean tryAddFragment(RecoveryFragment fragment) {
    if (fragment.checksum() != checksum) {
      checksum = fragment.checksum();
      releaseBytes();
    }
    if (fragment.offset() == bytes.getLength() && bytes.getLength() <= MAX_BYTES) {
      fragment.bytes().copyTo(bytes);
    }
    return fragment.offset() < bytes.getLength() && bytes.getLength() <= MAX_BYTES;
  }

  /**
   * Keeps the bytes, because the client repeats only the last fragment of a change that is not
   * applied.
   */
  RecoveryChange decodeChange() {
    return RecoveryChange.decode(new Decoder(bytes.getBuffer(), 0, bytes.getLength()));
  }

  void releaseBytes() {
    bytes = new Encoder();
  }
}
