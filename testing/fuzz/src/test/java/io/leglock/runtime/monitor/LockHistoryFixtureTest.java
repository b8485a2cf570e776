package io.leglock.runtime.monitor;

import io.leglock.formats.Fixtures;
import io.leglock.protocol.cluster.OverdueLock;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockHistoryFixtureTest {
  private static final FileLabel LABEL = new FileLabel("fixture/V03/overdue-locks.yaml");

  @Test
  void upgradesVersionOne(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("history"), Fixtures.readText("lock-history-v1.yaml"));
    LockHistory.labelFile(file, LABEL);

    Fixtures.assertText("lock-history.yaml", Files.readString(file));
  }

  @Test
  void writesAnOverdueLock(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history");
    OverdueLock lock =
        new OverdueLock(
            9, 300, 7, "basket-1", "2027-01-08", List.of(3, 40), true, OverdueLock.State.IN_DOUBT);
    new LockHistory(file, LABEL).recordChanges(List.of(lock), 1_800_000_000_000L);

    Fixtures.assertText("lock-history.yaml", Files.readString(file));
  }
}
