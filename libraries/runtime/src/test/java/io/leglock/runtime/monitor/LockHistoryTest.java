package io.leglock.runtime.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.OverdueLock;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockHistoryTest {
  private static final FileLabel LABEL = FileLabel.ofCluster("test").resolve("V00");

  @TempDir Path root;

  @Test
  void keepsAnOpenLockThroughEvictionAndARestart() {
    Path file = root.resolve("history");
    LockHistory history = new LockHistory(file, LABEL);
    OverdueLock open = createLock(0);
    history.recordChanges(List.of(open), 1);
    history.recordChanges(
        IntStream.rangeClosed(1, LockHistory.MAX_STORED_ENTRIES)
            .mapToObj(sequence -> createLock(sequence).withState(OverdueLock.State.EXPIRED))
            .toList(),
        2);

    assertThat(history.listEntries())
        .startsWith(new LockHistory.Entry(open, 1, 0))
        .hasSize(1 + LockHistory.MAX_LISTED_FINISHED_ENTRIES);
    assertThat(file).content().contains("<0>", "<2>").doesNotContain("<1>");

    LockHistory reopened = new LockHistory(file, LABEL);
    assertThat(reopened.listEntries()).isEqualTo(history.listEntries().stream().skip(1).toList());
    reopened.recordChanges(List.of(open), 3);
    assertThat(reopened.listEntries()).isEqualTo(history.listEntries());
  }

  @Test
  void startsEmptyOnTheFileOfAnotherVenue() {
    Path file = root.resolve("history");
    new LockHistory(file, FileLabel.ofCluster("test").resolve("V01"))
        .recordChanges(List.of(createLock(0)), 1);

    assertThat(new LockHistory(file, LABEL).listEntries()).isEmpty();
  }

  @Test
  void startsEmptyOnADamagedFile() throws IOException {
    Path file = root.resolve("history");
    new LockHistory(file, LABEL).recordChanges(List.of(createLock(0)), 1);
    Files.writeString(file, Files.readString(file).replace("<0>", "<1>"));

    assertThat(new LockHistory(file, LABEL).listEntries()).isEmpty();
  }

  private static OverdueLock createLock(long sequence) {
    return new OverdueLock(
        0,
        sequence,
        7,
        " #: '<" + sequence + ">",
        null,
        List.of(0, 1),
        false,
        OverdueLock.State.IN_DOUBT);
  }
}
