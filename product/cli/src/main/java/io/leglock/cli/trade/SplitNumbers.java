package io.leglock.cli.trade;

import io.leglock.cli.trade.CsvColumn.Kind;
import io.leglock.protocol.group.Units;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rejects a comma-separated row that has a second reading. A row with an unquoted 1,500 or 600,25
 * has the header's cell count if it also omits its empty last cell.
 */
final class SplitNumbers {
  private static final Set<CsvColumn> NUMERIC_COLUMNS =
      EnumSet.of(
          CsvColumn.QUANTITY, CsvColumn.LIMIT_PRICE, CsvColumn.MAX_NET_COST, CsvColumn.TIMEOUT_MS);

  /** Includes amounts that no column accepts, such as $90.25, because a note would hide them. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "([A-Z]{3}|[A-Z]{1,2}(?=\\$))?[^\\p{L}\\d#]*\\d[\\d.,'/\\h]*+([eE][-+]?\\d+)?[^\\p{L}\\d]*(\\p{L}{3}|[ckmpKM])?");

  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[-+]?[1-9]\\d{0,2},\\d{3}(?:\\.(\\d{0,20}?)0*)?");
  private static final Pattern DECIMAL_COMMA = Pattern.compile("[-+]?\\d[\\d'\\h]*,\\d+");

  /** Prices and costs are commonly written with this many decimal places, whatever the tick. */
  private static final int AMOUNT_SCALE = 2;

  private SplitNumbers() {}

  /**
   * {@code row} has passed {@link CsvHeader#validateWidth}, and its instrument has {@code units}.
   */
  static void validateRow(CsvHeader header, List<String> row, Units units) {
    if (header.separator() != ',') {
      return;
    }
    List<CsvColumn> columns = header.columns();
    for (int index = 0; index + 1 < Math.min(row.size(), columns.size()); index++) {
      if (NUMERIC_COLUMNS.contains(columns.get(index))
          && canJoinCells(columns, row, index, units)
          && canShiftCells(columns, row, index + 1)) {
        throw TextFields.createError(
            columns.get(index).title,
            row.get(index) + "," + row.get(index + 1),
            "a decimal point and no thousands separator, since this may be one cell or two");
      }
    }
  }

  /**
   * Returns whether the cells at {@code index} and after it could be one value of the first column.
   */
  private static boolean canJoinCells(
      List<CsvColumn> columns, List<String> row, int index, Units units) {
    CsvColumn column = columns.get(index);
    CsvColumn nextColumn = columns.get(index + 1);
    String joinedCells = row.get(index) + "," + row.get(index + 1);
    int scale =
        switch (column) {
          case QUANTITY -> Math.max(0, units.lotSize().scale());
          case LIMIT_PRICE -> Math.max(AMOUNT_SCALE, units.tickSize().scale());
          case MAX_NET_COST -> AMOUNT_SCALE;
          default -> 0;
        };
    Matcher grouped = GROUPED_NUMBER.matcher(joinedCells);
    if (grouped.matches()) {
      // 10,600.00 is the plain form of a quantity and a price, unless that leaves a number unread.
      boolean isQuantityAndPrice =
          column == CsvColumn.QUANTITY
              && nextColumn == CsvColumn.LIMIT_PRICE
              && !acceptsAnyText(columns, index + 2);
      String decimals = grouped.group(1);
      return decimals == null || (decimals.length() <= scale && !isQuantityAndPrice);
    }
    // The group's row count confirms a legCount.
    return DECIMAL_COMMA.matcher(joinedCells).matches()
        && (nextColumn != CsvColumn.LEG_COUNT || column == CsvColumn.LIMIT_PRICE)
        && (acceptsAnyText(columns, index + 1)
            || row.get(index + 1).length() <= scale
            || (acceptsAnyText(columns, index + 2)
                && nextColumn == CsvColumn.LIMIT_PRICE
                && row.get(index + 1).startsWith("0")));
  }

  /** Returns whether each column from {@code firstIndex} on could have the cell to its right. */
  private static boolean canShiftCells(List<CsvColumn> columns, List<String> row, int firstIndex) {
    for (int index = firstIndex; index < columns.size(); index++) {
      CsvColumn column = columns.get(index);
      String cell = index + 1 < row.size() ? row.get(index + 1) : "";
      boolean isValid;
      if (cell.isEmpty()) {
        isValid = column.kind != Kind.REQUIRED;
      } else if (NUMERIC_COLUMNS.contains(column)) {
        isValid = NUMBER.matcher(cell).matches() && columns.get(index + 1) != CsvColumn.TRADE_DATE;
      } else {
        isValid = column != CsvColumn.SIDE || TextFields.findSide(cell) != null;
      }
      if (!isValid) {
        return false;
      }
    }
    return true;
  }

  private static boolean acceptsAnyText(List<CsvColumn> columns, int index) {
    return index < columns.size() && columns.get(index).acceptsAnyText();
  }
}
