package io.leglock.cli.trade;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.leglock.protocol.group.InvalidGroupException;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file, with the white space around each cell removed. */
final class CsvRows {
  private static final int MAX_COLUMN_COUNT = 16_384;
  private static final int MAX_CELL_LENGTH = 32_767;
  private static final CsvFactory FACTORY =
      CsvFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_CELL_LENGTH).build())
          .build();

  private final JsonParser parser;
  private int lineNumber;

  CsvRows(Reader in, char separator) throws IOException {
    parser = FACTORY.createParser(in);
    parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
  }

  static boolean startsComment(String cell) {
    return cell.startsWith("#") || cell.startsWith("//");
  }

  /** The UTF-8 decoder replaces each invalid byte with U+FFFD. */
  static void requireUtf8(int lineNumber, String text) {
    if (text.indexOf('\uFFFD') >= 0) {
      throw new InvalidGroupException(
          "line %d: \"%.80s\" is not valid UTF-8: save the file as CSV UTF-8"
              .formatted(lineNumber, text));
    }
  }

  /** Returns the next row, or null at the end of the file. */
  @Nullable List<String> readRow() throws IOException {
    if (parser.nextToken() == null) {
      return null;
    }
    lineNumber = parser.currentLocation().getLineNr();
    List<String> cells = new ArrayList<>();
    while (parser.nextToken() == JsonToken.VALUE_STRING) {
      if (cells.size() == MAX_COLUMN_COUNT) {
        throw new InvalidGroupException(
            "line " + lineNumber + " has more than " + MAX_COLUMN_COUNT + " cells");
      }
      requireUtf8(lineNumber, parser.getText());
      cells.add(parser.getText().replace('\u00A0', ' ').strip());
    }
    return cells;
  }

  /** Returns the line on which the latest row starts. */
  int getLineNumber() {
    return lineNumber;
  }
}
