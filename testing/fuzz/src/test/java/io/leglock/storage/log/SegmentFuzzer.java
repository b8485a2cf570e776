package io.leglock.storage.log;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.memory.MemoryDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Damages a valid log segment. Reading it must give a prefix of its records, or report corruption.
 */
public final class SegmentFuzzer {
  public static void fuzzerTestOneInput(FuzzedDataProvider data) throws IOException {
    ByteArrayOutputStream segment = new ByteArrayOutputStream();
    long salt = data.consumeLong();
    segment.writeBytes(SegmentFormat.encodeHeader(FileLabel.NO_CLUSTER, 0, salt));
    List<Long> expected = new ArrayList<>();
    boolean isLastSegment = data.consumeBoolean();
    for (int remainingCount = data.consumeInt(1, 8); remainingCount > 0; remainingCount--) {
      long value = data.consumeLong();
      expected.add(value);
      byte[] frame =
          new Encoder()
              .writeRaw(
                  new byte[SegmentFormat.FRAME_HEADER_BYTES], 0, SegmentFormat.FRAME_HEADER_BYTES)
              .writeInt(Long.BYTES)
              .writeFixedLong(value)
              .toByteArray();
      SegmentFormat.writeFrameHeader(
          frame,
          frame.length,
          SegmentFormat.computeMarker(0, salt, segment.size()),
          remainingCount == 1 && !isLastSegment);
      segment.writeBytes(frame);
    }
    // CRC32C is guaranteed to detect a burst of up to 32 bits.
    byte[] damaged = segment.toByteArray();
    byte[] burst = data.consumeBytes(data.consumeInt(0, Integer.BYTES));
    System.arraycopy(
        burst, 0, damaged, data.consumeInt(0, damaged.length - burst.length), burst.length);
    byte[] file = Arrays.copyOf(damaged, data.consumeInt(0, 2 * damaged.length));

    List<Long> actual = new ArrayList<>();
    try {
      new SegmentReader(createSource(file), 0, in -> actual.add(in.readFixedLong()))
          .readSegment(isLastSegment);
    } catch (CorruptLogException reported) {
      return;
    }
    if (!actual.equals(isLastSegment ? expected.subList(0, actual.size()) : expected)) {
      throw new AssertionError("read " + actual + " from a segment of " + expected);
    }
  }

  private static SegmentDirectory createSource(byte[] file) throws IOException {
    SegmentDirectory source =
        new SegmentDirectory(new MemoryDisk().getRoot(), FileLabel.NO_CLUSTER);
    Files.write(source.getPath(0), file);
    return source;
  }
}
