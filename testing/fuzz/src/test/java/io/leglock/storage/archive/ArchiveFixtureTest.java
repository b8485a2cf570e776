package io.leglock.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.formats.Fixtures;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.disk.MarkerFile;
import io.leglock.storage.log.CorruptLogException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveFixtureTest {
  private static final FileLabel CLUSTER_LABEL = FileLabel.ofCluster("fixture");
  private static final FileLabel LABEL = CLUSTER_LABEL.resolve("shard-9");

  @TempDir Path directory;

  @Test
  void upgradesAGroupFileOfVersionThree() throws IOException {
    Path path =
        Files.write(directory.resolve("shard-9.groups"), Fixtures.readBytes("group-file-v3"));
    GroupId id = new GroupId(7, "basket-1");
    int shardCount =
        IntStream.range(10, Integer.MAX_VALUE)
            .filter(count -> id.computeShard(count) == 9)
            .findFirst()
            .orElseThrow();
    ArchiveMigration.labelFiles(directory, CLUSTER_LABEL, shardCount);

    Fixtures.assertBytes("group-file", Files.readAllBytes(path));
  }

  @ParameterizedTest
  @ValueSource(strings = {"group-file-v4", "group-file-v5"})
  void raisesTheVersionOfALabelledGroupFileAtItsNextSync(String fixture) throws IOException {
    Path path = Files.write(directory.resolve("shard-9.groups"), Fixtures.readBytes(fixture));
    try (LockedDirectory locked = LockedDirectory.open(directory, new DiskFaults());
        GroupFile file = new GroupFile(locked, path, LABEL, new Random(2), new FileCache(2, 1))) {
      file.syncPrefix(file.getSyncedBytes());
    }

    Fixtures.assertBytes("group-file", Files.readAllBytes(path));
  }

  @Test
  void writesAMarker() throws IOException {
    Path path = directory.resolve("shard-9.joined");
    new MarkerFile(path, LABEL).writeValue(3);

    Fixtures.assertText("marker.txt", Files.readString(path));
  }

  @Test
  void writesAGroupFile() throws IOException {
    Group group =
        new Group(new GroupId(7, "basket-1"), List.of(new Leg(3, 11, Side.BUY, 10, 10_025)), null);
    Outcome outcome =
        Outcome.ofCommit(List.of(new Fill(0, 10, 10_001)))
            .withProvenance(new Provenance(1_800_000_000_000L, new Submitter("desk", 4)));
    Encoder payload = new Encoder().write(new FinalGroup(300, group, outcome));
    ArchivedGroup.writeKeys(payload, -2, 5);
    Encoder record = new Encoder();
    RecordFormat.of(LABEL).encodeRecord(payload, record);
    Path path = directory.resolve("shard-9.groups");
    try (LockedDirectory locked = LockedDirectory.open(directory, new DiskFaults());
        GroupFile file = new GroupFile(locked, path, LABEL, new Random(1), new FileCache(2, 1))) {
      file.writeBytes(GroupFile.DATA_OFFSET, ByteBuffer.wrap(record.toByteArray()));
      file.syncPrefix(GroupFile.DATA_OFFSET + (long) record.getLength());
    }

    Fixtures.assertBytes("group-file", Files.readAllBytes(path));
  }

  @Test
  void discardsAnIndexRunOfVersionTwoWhoseHashHadNoKey() throws IOException {
    Path path = Files.write(directory.resolve("3-5.run"), Fixtures.readBytes("index-run-v2"));

    assertThatThrownBy(() -> IndexRun.open(path, new FileCache(2, 1)))
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("the version is 2");
  }

  @Test
  void readsAnIndexRunOfVersionThree() throws IOException {
    Path path = Files.write(directory.resolve("3-5.run"), Fixtures.readBytes("index-run-v3"));
    LongArrayList offsets = new LongArrayList();

    try (IndexRun run = IndexRun.open(path, new FileCache(2, 1))) {
      run.collectOffsets(0xFEDC_BA98_7654_3210L, offsets);
    }

    assertThat(offsets).containsExactly(560L);
  }

  @Test
  void writesAnIndexRun() throws IOException {
    IndexBatch batch = new IndexBatch(2);
    batch.addOffset(0x0123_4567_89AB_CDEFL, 512);
    batch.addOffset(0xFEDC_BA98_7654_3210L, 560);
    EntryCursor entries = new EntryCursor(List.of(batch.sortEntries()).iterator());
    IndexRun.Footer footer = new IndexRun.Footer(2, 77, 3, new ArchivePrefix(5, 608));
    Path path = directory.resolve("3-5.run");
    try (RunWriter writer = new RunWriter(path, footer, List.of(entries))) {
      while (!writer.isComplete()) {
        writer.writeStep();
      }
      writer.publishRun(new FileCache(2, 1)).close();
    }

    Fixtures.assertBytes("index-run", Files.readAllBytes(path));
  }
}
