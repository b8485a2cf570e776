package io.leglock.cli.trade;

import io.leglock.gateway.json.GroupRequest;
import io.leglock.protocol.group.Decimals;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import java.io.IOException;
import java.io.Reader;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Joins adjacent CSV rows with the same account and ID into groups. */
final class CsvGroupReader {
  /** A spreadsheet rounds long numbers to this form, which can merge different groups. */
  private static final Pattern ROUNDED_ID = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d+");

  /** Trading under such an ID would repeat a group that the user meant to comment out. */
  private static final Pattern COMMENTED_ID = Pattern.compile("'?(#|//|/\\*|--|;|(?i:REM) )");

  private static final List<CsvColumn> LEG_COLUMNS =
      List.of(
          CsvColumn.VENUE,
          CsvColumn.SYMBOL,
          CsvColumn.SIDE,
          CsvColumn.QUANTITY,
          CsvColumn.LIMIT_PRICE);

  /** A value of 0 in {@code timeoutMs} or {@code legCount} means that the cell is empty. */
  private record LegRow(
      int lineNumber,
      GroupId id,
      Leg leg,
      long timeoutMs,
      long legCount,
      @Nullable BigDecimal maxNetCost,
      String tag) {}

  private final IdTable finishedIds = new IdTable();
  private final List<LegRow> groupRows = new ArrayList<>();
  private final DecimalMarks decimalMarks = new DecimalMarks();
  private final CsvHeader header;
  private final Markets markets;
  private final Consumer<GroupRequest> consumer;

  CsvGroupReader(CsvHeader header, Markets markets, Consumer<GroupRequest> consumer) {
    this.markets = markets;
    this.header = header;
    this.consumer = consumer;
  }

  void readRows(Reader in) throws IOException {
    CsvRows rows = new CsvRows(in, header.separator());
    int commentCount = 0;
    for (List<String> cells = rows.readRow(); cells != null; cells = rows.readRow()) {
      if (rows.getLineNumber() <= header.lineNumber()
          || Collections.frequency(cells, "") == cells.size()
          || header.isRepeatedBy(cells)) {
        continue;
      }
      if (isComment(rows.getLineNumber(), cells)) {
        commentCount++;
        continue;
      }
      LegRow row = parseRow(rows.getLineNumber(), cells);
      if (!groupRows.isEmpty() && !groupRows.get(0).id().equals(row.id())) {
        if (groupRows.get(0).id().text().equals(row.id().text()) && row.legCount() == 0) {
          throw new InvalidGroupException(
              "line %d: group \"%.80s\" changes its %s: for two groups, use two IDs or a legCount column"
                  .formatted(
                      row.lineNumber(),
                      row.id().text(),
                      groupRows.get(0).id().account() == row.id().account()
                          ? "tradeDate"
                          : "account"));
        }
        finishGroup();
      }
      if (groupRows.size() == Group.MAX_LEG_COUNT) {
        throw new InvalidGroupException(
            "line %d: group \"%.80s\" has more than %d legs"
                .formatted(row.lineNumber(), row.id().text(), Group.MAX_LEG_COUNT));
      }
      groupRows.add(row);
    }
    if (!groupRows.isEmpty()) {
      finishGroup();
    }
    if (commentCount > 0) {
      System.err.println("Skipped comment rows, which start with # or //: " + commentCount);
    }
  }

  /** Throws if skipping the row could drop a leg that the user did not comment out. */
  private boolean isComment(int lineNumber, List<String> cells) {
    String firstCell = cells.get(0);
    if (!CsvRows.startsComment(firstCell)) {
      return false;
    }
    if (header.isContradictedBy(cells)) {
      throw new InvalidGroupException(
          "line %d is a header with other columns than line %d: expected one column order in a file"
              .formatted(lineNumber, header.lineNumber()));
    }
    boolean hasLeg = !header.getCell(cells, CsvColumn.SIDE).isEmpty();
    if (CsvRows.isFormulaError(firstCell) && (hasLeg || CsvHeader.resemblesLeg(cells))) {
      return false;
    }
    if ((hasLeg && header.columns().get(0).acceptsAnyText())
        || String.join("", cells).lines().count() > 1) {
      throw new InvalidGroupException(
          "line %d: \"%.80s\" may start a comment or a value: delete the row or the comment marker"
              .formatted(lineNumber, firstCell));
    }
    return true;
  }

  private LegRow parseRow(int lineNumber, List<String> cells) {
    try {
      if (header.getCell(cells, CsvColumn.VENUE).isEmpty()
          && header.getCell(cells, CsvColumn.SIDE).isEmpty()) {
        throw TextFields.createError(
            "the row", String.join(" ", cells).strip(), "a leg, not a total or a note");
      }
      header.validateWidth(cells);

      String id = header.getCell(cells, CsvColumn.ID);
      if (id.isEmpty() || CsvRows.isFormulaError(id)) {
        throw TextFields.createError("id", id, "the group's ID on every row");
      }
      if (COMMENTED_ID.matcher(id).lookingAt()) {
        throw TextFields.createError("id", id, "no comment marker: a comment row starts with #");
      }
      if (ROUNDED_ID.matcher(id).matches()) {
        throw TextFields.createError("id", id, "all of its digits: format the column as text");
      }
      List<String> legCells = new ArrayList<>();
      LEG_COLUMNS.forEach(column -> legCells.add(header.getCell(cells, column)));
      SplitNumbers.validateRow(
          header, cells, markets.getCurrentUnits(legCells.get(0), legCells.get(1)));
      Leg leg = TextFields.parseCsvLeg(legCells, header.separator(), markets);
      validateDecimalMarks(lineNumber, cells);
      header.validateValues(cells, leg, markets);
      String maxNetCost = header.getCell(cells, CsvColumn.MAX_NET_COST);
      String tradeDate = header.getCell(cells, CsvColumn.TRADE_DATE);
      return new LegRow(
          lineNumber,
          new GroupId(markets.parseAccount(header.getCell(cells, CsvColumn.ACCOUNT)), id)
              .withTradeDate(tradeDate.isEmpty() ? null : TradeDates.parseDate(tradeDate)),
          leg,
          parseOptionalCell(cells, CsvColumn.TIMEOUT_MS, GroupRequest.MAX_TIMEOUT_MS),
          parseOptionalCell(cells, CsvColumn.LEG_COUNT, Group.MAX_LEG_COUNT),
          maxNetCost.isEmpty()
              ? null
              : Decimals.normalize("maxNetCost", TextFields.parseDecimal("maxNetCost", maxNetCost)),
          OrderDetails.validateTag(header.getCell(cells, CsvColumn.TAG)));
    } catch (InvalidGroupException e) {
      throw GroupFileReader.addLineNumber(lineNumber, e);
    }
  }

  private void validateDecimalMarks(int lineNumber, List<String> cells) {
    String source = "line " + lineNumber;
    decimalMarks.addOrderValue(source, header.getCell(cells, CsvColumn.QUANTITY));
    decimalMarks.addOrderValue(source, header.getCell(cells, CsvColumn.LIMIT_PRICE));
    String id = header.getCell(cells, CsvColumn.ID);
    for (String cell : cells) {
      if (!cell.equals(id)) {
        decimalMarks.addOtherValue(source, cell);
      }
    }
    decimalMarks.requireUnambiguous();
  }

  private long parseOptionalCell(List<String> cells, CsvColumn column, long max) {
    String text = header.getCell(cells, column);
    return text.isEmpty() ? 0 : TextFields.parsePositiveInteger(column.title, text, max);
  }

  private void finishGroup() {
    LegRow first = groupRows.get(0);
    try {
      // IDs that differ only in letter case are more likely one mistyped group than two groups.
      GroupId foldedId =
          new GroupId(first.id().account(), first.id().text().toLowerCase(Locale.ROOT))
              .withTradeDate(first.id().tradeDate());
      if (finishedIds.putChecksum(foldedId, 0) != IdTable.ABSENT) {
        throw new InvalidGroupException(
            "group \""
                + first.id().text()
                + "\" also has earlier rows: expected adjacent rows with one spelling");
      }
      long legCount = findCommonValue("legCount", LegRow::legCount);
      if (legCount != 0 && legCount != groupRows.size()) {
        throw new InvalidGroupException(
            "legCount is "
                + legCount
                + ", but the group has "
                + groupRows.size()
                + " adjacent rows");
      }
      if (groupRows.size() < Group.MIN_LEG_COUNT) {
        throw new InvalidGroupException(
            "group \""
                + first.id().text()
                + "\" has 1 leg: expected adjacent rows with the same id and account");
      }
      long timeoutMs = findCommonValue("timeoutMs", LegRow::timeoutMs);
      List<Leg> legs = new ArrayList<>();
      for (LegRow row : groupRows) {
        if (legCount == 0 && legs.contains(row.leg())) {
          throw new InvalidGroupException(
              "lines %d and %d have the same leg: delete one, or state both in a legCount column"
                  .formatted(
                      groupRows.get(legs.indexOf(row.leg())).lineNumber(), row.lineNumber()));
        }
        legs.add(row.leg());
      }
      consumer.accept(
          new GroupRequest(
              new Group(first.id(), legs, findMaxNetCost()),
              timeoutMs == 0 ? null : Duration.ofMillis(timeoutMs),
              null,
              findTag()));
      groupRows.clear();
    } catch (InvalidGroupException e) {
      throw GroupFileReader.addLineNumber(first.lineNumber(), e);
    }
  }

  private @Nullable BigDecimal findMaxNetCost() {
    List<BigDecimal> values =
        groupRows.stream().map(LegRow::maxNetCost).filter(Objects::nonNull).distinct().toList();
    if (values.size() > 1) {
      throw new InvalidGroupException(
          "maxNetCost is both "
              + Decimals.format(values.get(0))
              + " and "
              + Decimals.format(values.get(1))
              + " in one group");
    }
    return values.isEmpty() ? null : values.get(0);
  }

  private String findTag() {
    List<String> tags =
        groupRows.stream().map(LegRow::tag).filter(tag -> !tag.isEmpty()).distinct().toList();
    if (tags.size() > 1) {
      throw new InvalidGroupException(
          "tag is both \"%s\" and \"%s\" in one group".formatted(tags.get(0), tags.get(1)));
    }
    return tags.isEmpty() ? "" : tags.get(0);
  }

  private long findCommonValue(String field, ToLongFunction<LegRow> getter) {
    long commonValue = 0;
    for (LegRow row : groupRows) {
      long value = getter.applyAsLong(row);
      if (value != 0 && commonValue != 0 && value != commonValue) {
        throw new InvalidGroupException(
            field + " is both " + commonValue + " and " + value + " in one group");
      }
      commonValue = Math.max(commonValue, value);
    }
    return commonValue;
  }
}
