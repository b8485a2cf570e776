package io.leglock.checker.format;

import io.leglock.checker.model.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Reads and writes the fault record of a run. */
public final class FaultFile {
  private static final String FORMAT = "leglock-faults";

  private FaultFile() {}

  public static void write(Path file, List<Fault> faults) throws IOException {
    JsonDocument.write(file, FORMAT, faults);
  }

  public static List<Fault> read(Path file) throws IOException {
    return List.of(JsonDocument.read(file, FORMAT, Fault[].class));
  }
}
