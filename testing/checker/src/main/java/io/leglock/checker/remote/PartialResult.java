package io.leglock.checker.remote;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.checker.format.JsonDocument;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.result.AuditResult;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The result of one checker process. Its file is a version number and JSON, in gzip with its CRC.
 */
public record PartialResult(
    int checkerIndex,
    int checkerCount,
    List<String> senders,
    AuditSettings settings,
    AuditResult result) {
  private static final int VERSION = 3;
  static final ObjectMapper MAPPER =
      JsonDocument.MAPPER.copy().registerModule(HistogramJson.createModule());

  public void write(Path file) throws IOException {
    try (OutputStream stream = new GZIPOutputStream(Files.newOutputStream(file), 1 << 16)) {
      stream.write(VERSION);
      MAPPER.writeValue(stream, this);
    }
  }

  /** Merges one file of each checker. Throws if one is missing, repeated or from another audit. */
  public static PartialResult mergeFiles(List<Path> files) throws IOException {
    PartialResult merged = read(files.get(0));
    Set<Integer> missingIndexes =
        IntStream.range(0, merged.checkerCount)
            .boxed()
            .collect(Collectors.toCollection(TreeSet::new));
    missingIndexes.remove(merged.checkerIndex);
    for (Path file : files.subList(1, files.size())) {
      PartialResult next = read(file);
      if (next.checkerCount != merged.checkerCount
          || !next.senders.equals(merged.senders)
          || !next.settings.equals(merged.settings)) {
        throw new IOException(
            file + " has other checkers, senders or settings than " + files.get(0));
      }
      if (!missingIndexes.remove(next.checkerIndex)) {
        throw new IOException(file + " repeats the result of checker " + next.checkerIndex);
      }
      merged.result.merge(next.result);
    }
    if (!missingIndexes.isEmpty()) {
      throw new IOException("the results of checkers " + missingIndexes + " are missing");
    }
    merged.result.finishAudit();
    return merged;
  }

  private static PartialResult read(Path file) throws IOException {
    if (Files.size(file) == 0) {
      throw new IOException(file + " is empty: its checker failed or has not finished");
    }
    InputStream compressed = Files.newInputStream(file);
    try (compressed;
        InputStream stream = new GZIPInputStream(compressed, 1 << 16)) {
      int version = stream.read();
      if (version != VERSION) {
        throw new IOException("format version is " + version + ": expected " + VERSION);
      }
      return MAPPER.readValue(stream.readAllBytes(), PartialResult.class);
    } catch (EOFException e) {
      throw new IOException(file + " is truncated", e);
    } catch (IOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}
