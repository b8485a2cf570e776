package io.leglock.harness.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The resident memory of a process: now, and at its peak.
 *
 * @param anonymousBytes the part of {@code currentBytes} that is neither mapped files nor shared
 *     memory
 */
record ResidentMemory(long currentBytes, long anonymousBytes, long peakBytes) {
  static final ResidentMemory UNKNOWN = new ResidentMemory(0, 0, 0);

  /** Returns {@link #UNKNOWN} if the process has ended or the system has no {@code /proc}. */
  static ResidentMemory readProcess(long pid) {
    try {
      return parseStatus(Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")));
    } catch (IOException e) {
      return UNKNOWN;
    }
  }

  static ResidentMemory parseStatus(List<String> lines) {
    return new ResidentMemory(
        parseBytes(lines, "VmRSS:"), parseBytes(lines, "RssAnon:"), parseBytes(lines, "VmHWM:"));
  }

  private static long parseBytes(List<String> lines, String fieldPrefix) {
    return lines.stream()
        .filter(line -> line.startsWith(fieldPrefix))
        .mapToLong(line -> 1_024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
