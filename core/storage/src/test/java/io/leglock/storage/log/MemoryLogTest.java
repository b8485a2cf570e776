package io.leglock.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryLogTest {
  @Property(seed = "1", tries = 500)
  void crashLeavesAPrefixWithEveryDurableRecord(@ForAll long seed) {
    Random random = new Random(seed);
    MemoryLog log = new MemoryLog();
    long storedCount = 0;
    long firstRetainedValue = 0;
    for (int restart = 0; restart < 5; restart++) {
      long nextValue = storedCount;
      for (int step = random.nextInt(60); step > 0; step--) {
        switch (random.nextInt(10)) {
          case 0, 1 -> log.flush();
          case 2 -> log.completeWrites(random.nextInt(log.getPendingWriteCount() + 1));
          case 3 -> log.startSegment();
          case 4 -> {
            long segment = log.startSegment();
            firstRetainedValue = nextValue;
            appendValue(log, nextValue++, 0);
            log.deleteSegmentsBefore(segment);
          }
          default -> appendValue(log, nextValue++, random.nextInt(50));
        }
      }
      long durableCount = storedCount + log.getDurablePosition();
      log = log.crash(random);
      List<Long> values = readValues(log);
      storedCount = values.isEmpty() ? 0 : values.get(values.size() - 1) + 1;
      long firstValue = storedCount - values.size();
      assertThat(storedCount).isBetween(durableCount, nextValue);
      assertThat(firstValue).isLessThanOrEqualTo(firstRetainedValue);
      assertThat(values).isEqualTo(LongStream.range(firstValue, storedCount).boxed().toList());
    }
  }

  @Test
  void syncCoversOnlyFlushedRecords() {
    MemoryLog log = new MemoryLog();
    appendValue(log, 7, 0);
    log.flush();
    appendValue(log, 8, 0);
    MemoryLog oldDisk = log.copy();
    assertThat(log.getDurablePosition()).isZero();
    log.completeSync();
    assertThat(log.getDurablePosition()).isEqualTo(1);
    assertThat(readValues(log.crash())).containsExactly(7L);
    assertThat(readValues(oldDisk)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsEveryFlippedBitBeforeTheLastFrame(boolean hasLaterSegment) throws IOException {
    MemoryDisk disk = new MemoryDisk();
    MemoryLog log = new MemoryLog(disk, "log", new DiskFaults());
    appendValue(log, 1, 20);
    long checkedBytes =
        SegmentFormat.HEADER_BYTES + SegmentFormat.FRAME_HEADER_BYTES + log.getSegmentBytes();
    if (hasLaterSegment) {
      log.startSegment();
    }
    log.flush();
    log.completeSync();
    log.sealRecords();
    for (int bit = 0; bit < checkedBytes * Byte.SIZE; bit++) {
      MemoryDisk damaged = disk.copySynced();
      Path file =
          new SegmentDirectory(damaged.getRoot().resolve("log"), FileLabel.NO_CLUSTER).getPath(0);
      byte[] bytes = Files.readAllBytes(file);
      bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, bytes);
      assertThatThrownBy(() -> readValues(new MemoryLog(damaged, "log", new DiskFaults())))
          .isInstanceOf(CorruptLogException.class);
    }
  }

  private static void appendValue(DurableLog log, long value, int paddingBytes) {
    log.append(out -> out.writeLong(value).writeString("x".repeat(paddingBytes)));
  }

  private static List<Long> readValues(DurableLog log) {
    List<Long> values = new ArrayList<>();
    log.listSegments()
        .forEach(segment -> log.readSegment(segment, in -> values.add(in.readLong())));
    return values;
  }
}
