package io.leglock.cli.trade;

import io.leglock.cli.trade.CsvColumn.Kind;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.Markets;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The header row of a CSV of legs.
 *
 * @param names the header's cells
 * @param columns the meaning of each of {@code names}
 */
record CsvHeader(char separator, int lineNumber, List<String> names, List<CsvColumn> columns) {
  static final List<CsvColumn> REQUIRED_COLUMNS =
      Stream.of(CsvColumn.values()).filter(column -> column.kind == Kind.REQUIRED).toList();
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int MIN_RECOGNIZED_COLUMNS = 3;

  /** Finds the first row of {@code prefix} that names columns, and the separator that it uses. */
  static CsvHeader findHeader(String prefix, List<String> ignoredNames) throws IOException {
    List<String> lines = prefix.replace("\uFEFF", "").lines().toList();
    CsvHeader closest = new CsvHeader(',', 0, List.of(), List.of());
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      for (char separator : SEPARATORS) {
        // Quotes are ignored here, since a row is valid CSV only under its real separator.
        List<String> cells = List.of(line.split("\\" + separator, -1));
        CsvHeader candidate = createHeader(separator, index + 1, cells, ignoredNames);
        if (candidate.countRequiredColumns() >= MIN_RECOGNIZED_COLUMNS) {
          CsvRows.requireUtf8(index + 1, line);
          cells = Objects.requireNonNull(new CsvRows(new StringReader(line), separator).readRow());
          CsvHeader header = createHeader(separator, index + 1, cells, ignoredNames);
          header.validateColumns();
          return header;
        }
        if (isLeg(cells)) {
          throw closest.createMissingColumnsError(
              "line " + (index + 1) + " is a leg: expected a header row before it");
        }
        if (candidate.countRequiredColumns() > closest.countRequiredColumns()) {
          closest = candidate;
        }
      }
    }
    throw closest.createMissingColumnsError("expected JSON, or a CSV header");
  }

  /** Returns the cell of {@code column}, which is empty if the header or the row lacks it. */
  String getCell(List<String> row, CsvColumn column) {
    int index = columns.indexOf(column);
    return index < 0 || index >= row.size() ? "" : row.get(index);
  }

  boolean isRepeatedBy(List<String> row) {
    return getCell(row, CsvColumn.SIDE).equalsIgnoreCase("side")
        && normalizeNames(row).equals(normalizeNames(names));
  }

  /** Returns whether {@link #findHeader} would read {@code row} as a header with other columns. */
  boolean isContradictedBy(List<String> row) {
    return createHeader(separator, 0, row, List.of()).countRequiredColumns()
            >= MIN_RECOGNIZED_COLUMNS
        && !normalizeNames(row).equals(normalizeNames(names));
  }

  /** An unquoted separator, as in the price 100,25, shifts cells and would change the order. */
  void validateWidth(List<String> row) {
    int namedWidth = names.size();
    while (names.get(namedWidth - 1).isEmpty()) {
      namedWidth--;
    }
    // A required last cell is never empty, so it shows where the row ends.
    boolean needsEveryCell = columns.get(namedWidth - 1).kind != Kind.REQUIRED;
    for (int index = namedWidth; index < row.size(); index++) {
      if (!row.get(index).isEmpty() || (index >= names.size() && needsEveryCell)) {
        throw TextFields.createError(
            "cell " + (index + 1),
            row.get(index),
            namedWidth + " cells, with quotes around any that contains the separator");
      }
    }
    if (needsEveryCell && row.size() < names.size()) {
      throw new InvalidGroupException(
          "the row has %d cells: expected %d as in the header, with a separator before each empty cell"
              .formatted(row.size(), names.size()));
    }
  }

  /** Rejects every value that the order would not honour, such as a strike or a stop price. */
  void validateValues(List<String> row, Leg leg, Markets markets) {
    List<String> errors = new ArrayList<>();
    for (int index = 0; index < Math.min(row.size(), columns.size()); index++) {
      CsvColumn column = columns.get(index);
      String cause = column.findMismatch(row.get(index), leg, markets);
      if (cause != null) {
        errors.add(
            "column %d \"%.80s\" is \"%.80s\" (%s)"
                .formatted(index + 1, names.get(index), row.get(index), cause));
      }
    }
    if (!errors.isEmpty()) {
      throw new InvalidGroupException(String.join(", ", errors));
    }
  }

  private static CsvHeader createHeader(
      char separator, int lineNumber, List<String> names, List<String> ignoredNames) {
    List<String> ignored = normalizeNames(ignoredNames);
    List<CsvColumn> columns =
        names.stream()
            .map(
                name ->
                    ignored.contains(CsvColumn.normalizeName(name))
                        ? CsvColumn.findIgnoredColumn(name)
                        : CsvColumn.findColumn(CsvColumn.normalizeName(name)))
            .toList();
    return new CsvHeader(separator, lineNumber, names, columns);
  }

  /**
   * Returns whether a row has most values of a leg, with a side and a number or two adjacent
   * numbers.
   */
  static boolean resemblesLeg(List<String> cells) {
    List<String> values =
        cells.stream().map(CsvHeader::removeQuotes).filter(cell -> !cell.isEmpty()).toList();
    List<Boolean> isNumber = values.stream().map(value -> value.matches("-?\\d[\\d.,]*")).toList();
    boolean hasSide =
        values.stream()
            .anyMatch(value -> TextFields.findSide(value) != null || value.matches("[sS]\\d{4}"));
    return values.size() >= REQUIRED_COLUMNS.size()
        ? hasSide || Collections.indexOfSubList(isNumber, List.of(true, true)) >= 0
        : hasSide && isNumber.contains(true) && values.size() >= TextFields.LEG_FIELD_COUNT;
  }

  private static boolean isLeg(List<String> cells) {
    String firstCell = removeQuotes(cells.get(0));
    return (!CsvRows.startsComment(firstCell) || CsvRows.isFormulaError(firstCell))
        && resemblesLeg(cells);
  }

  private static String removeQuotes(String cell) {
    return cell.replace('"', ' ').strip();
  }

  private long countRequiredColumns() {
    return REQUIRED_COLUMNS.stream().filter(columns::contains).count();
  }

  private void validateColumns() {
    if (!columns.containsAll(REQUIRED_COLUMNS)) {
      throw createMissingColumnsError("expected a header");
    }
    for (CsvColumn column : CsvColumn.values()) {
      int count = Collections.frequency(columns, column);
      if (count > 1 && column.kind != Kind.UNREAD) {
        throw new InvalidGroupException(
            "line %d: the header has %d columns named %s: expected 1"
                .formatted(lineNumber, count, column.title));
      }
    }
  }

  /** {@code noHeaderMessage} applies if this row names no required column. */
  private InvalidGroupException createMissingColumnsError(String noHeaderMessage) {
    String missingTitles =
        REQUIRED_COLUMNS.stream()
            .filter(column -> !columns.contains(column))
            .map(column -> column.title)
            .collect(Collectors.joining(", "));
    return new InvalidGroupException(
        countRequiredColumns() == 0
            ? noHeaderMessage + " with the columns " + missingTitles
            : "line " + lineNumber + ": the header is missing the columns " + missingTitles);
  }

  private static List<String> normalizeNames(List<String> names) {
    return names.stream().map(CsvColumn::normalizeName).toList();
  }
}
