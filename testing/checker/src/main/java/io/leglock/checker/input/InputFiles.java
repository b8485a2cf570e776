package io.leglock.checker.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leglock.checker.format.BlockInput;
import io.leglock.checker.format.RecordCodec;
import io.leglock.checker.partition.AuditInput;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Opens ledger and history files. A directory stands for all such files below it. */
public final class InputFiles {
  private static final int RANGE_BYTES = 8 << 20;

  private InputFiles() {}

  /** Returns the venue names by index that an exported ledger declares, or none. */
  public static List<String> readVenueNames(Path ledgerPath) throws IOException {
    List<String> names = new ArrayList<>();
    for (Path file : listFiles(ledgerPath, List.of(".jsonl"))) {
      try {
        new ObjectMapper()
            .readTree(file.toFile())
            .path("venueNames")
            .forEach(name -> names.add(name.asText()));
      } catch (JsonProcessingException e) {
        continue; // The audit reports the line.
      }
      if (!names.isEmpty()) {
        break;
      }
    }
    return names;
  }

  /** Opens exported ledgers: a JSON Lines file, or a directory of *.jsonl files. */
  public static List<AuditInput> openLedgers(Path path, List<String> venueNames)
      throws IOException {
    List<AuditInput> inputs = new ArrayList<>();
    for (Path file : listFiles(path, List.of(".jsonl"))) {
      inputs.addAll(
          JsonLinesRange.splitFile(
              file,
              RANGE_BYTES,
              (line, sink) -> JsonRecords.parseLedgerLine(line, venueNames, sink)));
    }
    return inputs;
  }

  /**
   * Opens histories: a binary or JSON Lines file, or a directory of *.history and *.jsonl files.
   */
  public static List<AuditInput> openHistories(Path path, List<String> venueNames)
      throws IOException {
    List<AuditInput> inputs = new ArrayList<>();
    for (Path file : listFiles(path, List.of(".history", ".jsonl"))) {
      if (file.toString().endsWith(".history") || BlockInput.isBlockFile(file)) {
        inputs.add(partitioner -> readBlocks(file, partitioner::addEncodedRecords));
      } else {
        inputs.addAll(
            JsonLinesRange.splitFile(
                file,
                RANGE_BYTES,
                (line, sink) -> sink.addRequest(JsonRecords.parseRequest(line, venueNames))));
      }
    }
    return inputs;
  }

  /** Writes the binary histories at {@code path} as JSON Lines. */
  public static void exportHistories(Path path, Writer out) throws IOException {
    for (Path file : listFiles(path, List.of(".history"))) {
      readBlocks(
          file,
          block -> {
            while (block.getRemaining() > 0) {
              out.write(
                  JsonRecords.formatRequest(RecordCodec.readRequest(block.readSlice())) + "\n");
            }
          });
    }
  }

  private static void readBlocks(Path file, BlockInput.BlockConsumer consumer) throws IOException {
    try (InputStream stream = Files.newInputStream(file)) {
      BlockInput input = new BlockInput(stream);
      input.readRemainingBlocks(consumer);
      input.requireEndOfFile();
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private static List<Path> listFiles(Path path, List<String> suffixes) throws IOException {
    if (Files.isRegularFile(path)) {
      return List.of(path);
    }
    if (!Files.isDirectory(path)) {
      throw new IOException(path + " is not a regular file or a directory");
    }
    try (Stream<Path> paths = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> files =
          paths
              .filter(
                  file ->
                      Files.isRegularFile(file)
                          && suffixes.stream().anyMatch(file.toString()::endsWith))
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw new IOException(
            path + " has no file whose name ends in " + String.join(" or ", suffixes));
      }
      return files;
    }
  }
}
