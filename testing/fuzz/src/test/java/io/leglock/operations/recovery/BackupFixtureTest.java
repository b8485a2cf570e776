package io.leglock.operations.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.formats.Fixtures;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.ShardControls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFixtureTest {
  private static final FinalGroup GROUP =
      new FinalGroup(
          5,
          new Group(new GroupId(7, "a"), List.of(new Leg(3, 11, Side.BUY, 10, 100)), null),
          Outcome.ofCommit(List.of(new Fill(0, 10, 99))));

  @TempDir private Path directory;

  @Test
  void readsABackupOfVersion1() throws IOException {
    assertContent("backup.txt", 6, HistoryPath.NONE);
  }

  @Test
  void readsABackupOfVersion2OnlyBesideItsConfig() throws IOException {
    assertThatThrownBy(() -> assertContent("backup-2.txt", 6, HistoryPath.NONE))
        .hasMessageContaining("no config file");
    Files.createFile(directory.resolve("config"));
    assertContent("backup-2.txt", 6, HistoryPath.NONE);
  }

  @Test
  void readsABackupOfVersion3() throws IOException {
    Files.createFile(directory.resolve("config"));
    assertContent("backup-3.txt", 9, new HistoryPath(List.of(new HistoryPath.Branch(77, 1, 2)), 3));
  }

  @Test
  void writesAndReadsALinkOfVersion4() throws IOException {
    Path shardFile = directory.resolve("shard-0.outcomes");
    HistoryPath history = new HistoryPath(List.of(new HistoryPath.Branch(77, 1, 2)), 3);
    ShardControls controls = new ShardControls(List.of(new Halt(7, 8)), List.of());
    BackupFiles.Content content =
        BackupFiles.writePages(
            shardFile, pageWriter -> pageWriter.accept(FeedEntries.ofGroups(List.of(GROUP))));
    byte[] manifest =
        new BackupManifest(
                "fixture",
                "chain",
                2,
                "second",
                "first",
                1_000,
                List.of(new BackupManifest.ShardPart(11, 0, 1, 9, controls, history)),
                List.of(new BackupManifest.StoredFile("shard-0.outcomes", content)))
            .encodeFile();
    Files.write(directory.resolve("manifest"), manifest);
    List<Object> values = new ArrayList<>();

    values.add(0, Backup.openVerified(directory, "fixture", 1).readShard(0, values::addAll));

    assertThat(values).containsExactly(new Backup.Summary(controls, 9, history), GROUP);
    Fixtures.assertText(
        "backup-4.txt",
        HexFormat.of().formatHex(manifest)
            + "\n"
            + HexFormat.of().formatHex(Files.readAllBytes(shardFile))
            + "\n");
  }

  private void assertContent(String fixtureName, long endSequence, HistoryPath history)
      throws IOException {
    byte[] bytes = HexFormat.of().parseHex(Fixtures.readText(fixtureName).strip());
    Files.write(directory.resolve("shard-9.gz"), bytes);
    List<Object> values = new ArrayList<>();

    values.add(0, new GzipBackup(directory, "fixture").readShard(9, values::addAll));

    assertThat(values)
        .containsExactly(new Backup.Summary(ShardControls.NONE, endSequence, history), GROUP);
  }
}
