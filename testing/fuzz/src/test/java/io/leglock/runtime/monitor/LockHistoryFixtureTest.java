package io.leglock.runtime.monitor;

import io.leglock.formats.Fixtures;
import io.leglock.protocol.cluster.OverdueLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockHistoryFixtureTest {
  @Test
  void writesAnOverdueLock(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history");
    OverdueLock lock =
        new OverdueLock(
            9, 300, 7, "basket-1", "2027-01-08", List.of(3, 40), true, OverdueLock.State.IN_DOUBT);
    new LockHistory(file).recordChanges(List.of(lock), 1_800_000_000_000L);

    Fixtures.assertText("lock-history.yaml", Files.readString(file));
  }
}
