package io.leglock.storage.log;

import io.leglock.protocol.codec.Decoder;
import java.io.IOException;
import java.util.function.Consumer;

/** An owner's check of an ended segment, for damage that the checksums cannot show. */
public interface SegmentVerifier {
  /** Passes each record of {@code segment} to {@code recordConsumer}, and throws on any damage. */
  void verifySegment(long segment, Consumer<Decoder> recordConsumer) throws IOException;
}
