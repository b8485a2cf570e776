package io.leglock.checker.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.checker.Checker;
import io.leglock.checker.GeneratedRun;
import io.leglock.checker.format.ByteWriter;
import io.leglock.checker.format.KeyCodec;
import io.leglock.checker.format.RecordCodec;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.VenueEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitioningTest {
  private final GeneratedRun run = new GeneratedRun();
  @TempDir Path directory;

  @Test
  void readsInputsAgainWhenTheyExceedTheDiskLimit() throws IOException {
    AtomicInteger passCount = new AtomicInteger();
    List<AuditInput> inputs =
        List.of(run.getHistory(), run.getLedger(), partitioner -> passCount.incrementAndGet());

    run.assertResult(
        Checker.audit(inputs, GeneratedRun.SETTINGS, new Resources(directory, 50_000, 200_000)));
    assertThat(passCount.get()).isBetween(3, 6);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void failsWhenOneSliceExceedsTheDiskLimit() {
    assertThatThrownBy(
            () ->
                Checker.audit(
                    List.of(run.getHistory()),
                    GeneratedRun.SETTINGS,
                    new Resources(directory, 0, 1_000)))
        .hasMessageContaining("temporary disk limit of 1000 bytes");
  }

  @Test
  void ignoresTheOrderOfRecords() throws IOException {
    Collections.shuffle(run.events, new Random(2));

    new GeneratedRun()
        .assertResult(
            Checker.audit(
                List.of(run.getLedger(), run.getHistory()),
                GeneratedRun.SETTINGS,
                Resources.createDefault(directory)));
  }

  @Test
  void separatesKeysWithEqualHashes() {
    Map<Long, ByteWriter> recordsByHash = new HashMap<>();
    Random random = new Random(3);
    ByteWriter record;
    ByteWriter colliding;
    do {
      GroupKey key = new GroupKey(0, Long.toString(random.nextLong()));
      record = new ByteWriter();
      RecordCodec.writeEvents(
          List.of(new VenueEvent(key, VenueEvent.Type.REJECTED, 0, 0, 0, List.of(), List.of(), 1)),
          record);
      colliding =
          recordsByHash.put(KeyCodec.hashKey(record.getBytes(), 0, record.getLength()), record);
    } while (colliding == null);
    ByteWriter partition = new ByteWriter();
    for (ByteWriter next : List.of(record, colliding, record)) {
      partition.putSlice(next.getBytes(), 0, next.getLength());
    }

    List<Integer> eventCounts = new ArrayList<>();
    GroupScanner.scanGroups(
        Arrays.copyOf(partition.getBytes(), partition.getLength()),
        group -> eventCounts.add(group.events().size()),
        size -> {});
    assertThat(eventCounts).containsExactly(2, 1);
  }
}
