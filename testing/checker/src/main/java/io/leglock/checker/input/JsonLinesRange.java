package io.leglock.checker.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.checker.format.JsonDocument;
import io.leglock.checker.model.RecordSink;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.Partitioner;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The lines of a JSON Lines file that start in one range of bytes, so that all cores can parse it.
 */
record JsonLinesRange(
    Path file, long startOffset, long endOffset, BiConsumer<JsonFields, RecordSink> parser)
    implements AuditInput {
  private static final int MAX_LINE_BYTES = 1 << 20;

  static List<AuditInput> splitFile(
      Path file, int rangeBytes, BiConsumer<JsonFields, RecordSink> parser) throws IOException {
    List<AuditInput> ranges = new ArrayList<>();
    long fileBytes = Files.size(file);
    for (long offset = 0; offset < fileBytes; offset += rangeBytes) {
      ranges.add(
          new JsonLinesRange(file, offset, Math.min(fileBytes, offset + rangeBytes), parser));
    }
    return ranges;
  }

  @Override
  public void readInto(Partitioner partitioner) throws IOException {
    // The byte before the range tells whether a line starts exactly at startOffset.
    long baseOffset = Math.max(0, startOffset - 1);
    byte[] bytes =
        new byte[(int) (Math.min(Files.size(file), endOffset + MAX_LINE_BYTES + 1) - baseOffset)];
    try (DataInputStream stream = new DataInputStream(new FileInputStream(file.toFile()))) {
      stream.skipNBytes(baseOffset);
      stream.readFully(bytes);
    }
    int start = startOffset == 0 ? 0 : findLineEnd(bytes, 0) + 1;
    while (baseOffset + start < endOffset) {
      int end = findLineEnd(bytes, start);
      try {
        if (end - start > MAX_LINE_BYTES) {
          throw new IllegalArgumentException(
              "the line is longer than " + MAX_LINE_BYTES + " bytes");
        }
        JsonNode line = JsonDocument.MAPPER.readTree(bytes, start, end - start);
        if (!line.isMissingNode()) {
          parser.accept(new JsonFields(line, ""), partitioner);
        }
      } catch (IOException | IllegalArgumentException e) {
        String message =
            e instanceof JsonProcessingException invalid
                ? invalid.getOriginalMessage()
                : e.getMessage();
        throw new IOException(
            file + " line " + computeLineNumber(baseOffset + start) + ": " + message, e);
      }
      start = end + 1;
    }
  }

  private static int findLineEnd(byte[] bytes, int start) {
    int end = start;
    while (end < bytes.length && bytes[end] != '\n') {
      end++;
    }
    return end;
  }

  private long computeLineNumber(long lineOffset) throws IOException {
    long lineNumber = 1;
    try (InputStream stream = new BufferedInputStream(Files.newInputStream(file))) {
      for (long offset = 0; offset < lineOffset; offset++) {
        lineNumber += stream.read() == '\n' ? 1 : 0;
      }
    }
    return lineNumber;
  }
}
