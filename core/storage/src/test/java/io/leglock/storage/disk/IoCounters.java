package io.leglock.storage.disk;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Linux's I/O accounting for the current thread. */
public final class IoCounters {
  private IoCounters() {}

  /** Returns the bytes passed to write calls so far. Skips the test if there is no such counter. */
  public static long readWrittenBytes() throws IOException {
    Path file = Path.of("/proc/thread-self/io");
    assumeTrue(Files.isReadable(file), file + " is unavailable");
    Properties counters = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      counters.load(reader);
    }
    return Long.parseLong(counters.getProperty("wchar"));
  }
}
