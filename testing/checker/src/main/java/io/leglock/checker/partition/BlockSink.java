package io.leglock.checker.partition;

import io.leglock.checker.format.ByteWriter;
import java.io.IOException;

/** Takes blocks of length-prefixed records, from any thread. It does not retain {@code block}. */
public interface BlockSink {
  void addBlock(int partition, ByteWriter block) throws IOException;
}
