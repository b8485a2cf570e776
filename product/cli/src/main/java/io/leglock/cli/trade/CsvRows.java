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
import java.util.regex.Pattern;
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

  /**
   * The errors of spreadsheets and their add-ins in any language, such as #REF!, #N/A Invalid
   * Security and Err:502. A marker before an ID such as #B1 is none.
   */
  private static final Pattern FORMULA_ERROR =
      Pattern.compile(
          "#+|#[\\p{Lu}¡¿][\\p{L}_]*+(?![\\d-]).*|#n/a.*|(Err\\p{L}*|Fehler) ?: ?\\d{3}");

  private final char separator;
  private final JsonParser parser;
  private int lineNumber;

  CsvRows(Reader in, char separator) throws IOException {
    this.separator = separator;
    parser = FACTORY.createParser(in);
    parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
  }

  static boolean startsComment(String cell) {
    return cell.startsWith("#") || cell.startsWith("//");
  }

  static boolean isFormulaError(String cell) {
    return FORMULA_ERROR.matcher(cell).matches();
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
      requireNoEnclosedRow(cells.size() + 1, parser.getText());
      cells.add(parser.getText().replace('\u00A0', ' ').strip());
    }
    return cells;
  }

  /** Two stray quotes, such as ditto marks, make one cell of the rows between them. */
  private void requireNoEnclosedRow(int cellNumber, String text) {
    if ((text.contains("\n") || text.contains("\r"))
        && text.chars().filter(character -> character == separator).count()
            >= CsvHeader.REQUIRED_COLUMNS.size() - 1) {
      throw new InvalidGroupException(
          "line %d: cell %d may contain another row: delete its quotes or its line breaks"
              .formatted(lineNumber, cellNumber));
    }
  }

  /** Returns the line on which the latest row starts. */
  int getLineNumber() {
    return lineNumber;
  }
}
