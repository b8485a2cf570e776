package io.leglock.checker.format;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/**
 * Writes a block stream, the container of history files and of connections between checkers.
 *
 * <pre>
 * stream = "LGLH" version:int32 block* end
 * block  = length:int32 crc32c:int32 byte[length]
 * end    = -1:int32 blockCount:int32
 * </pre>
 */
public final class BlockOutput {
  static final int MAGIC = 0x4C474C48;
  static final int VERSION = 4;

  /** Version 3 has no stream, version 2 also no lookup flag, and version 1 no leg as text. */
  static final int MIN_VERSION = 1;

  static final int END_MARKER = -1;
  static final int MAX_BLOCK_BYTES = 4 << 20;

  private final DataOutputStream out;
  private int blockCount;

  public BlockOutput(OutputStream stream) throws IOException {
    out = new DataOutputStream(new BufferedOutputStream(stream, 1 << 16));
    out.writeInt(MAGIC);
    out.writeInt(VERSION);
  }

  public static int computeChecksum(byte[] bytes, int offset, int count) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, count);
    return (int) checksum.getValue();
  }

  public void writeBlock(ByteWriter block) throws IOException {
    out.writeInt(block.getLength());
    out.writeInt(computeChecksum(block.getBytes(), 0, block.getLength()));
    out.write(block.getBytes(), 0, block.getLength());
    blockCount++;
  }

  public void flush() throws IOException {
    out.flush();
  }

  /** Writes the end marker, without which a reader rejects the stream. */
  public void finishStream() throws IOException {
    out.writeInt(END_MARKER);
    out.writeInt(blockCount);
    out.flush();
  }
}
