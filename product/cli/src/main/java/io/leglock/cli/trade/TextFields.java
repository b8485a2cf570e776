package io.leglock.cli.trade;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Markets;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses the fields of a group as people type them and spreadsheets format them. */
final class TextFields {
  static final int LEG_FIELD_COUNT = 5;
  private static final int MAX_NUMBER_LENGTH = 40;

  /** A limit price that is this many times below the reference price may be in thousands. */
  private static final int MAX_REFERENCE_RATIO = 10;

  /** 1,000 and 1.000 each mean one in some locales and one thousand in others. */
  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[-+]?[1-9]\\d{0,2}[.,]\\d{3}");

  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("-?[1-9]\\d{0,2}([.,'\\h])\\d{3}(\\1\\d{3})*((?!\\1)[.,]\\d+)?");

  /** Only the symbol may contain a colon, as BTC/USDT:USDT does. */
  private static final Pattern LEG_ARGUMENT =
      Pattern.compile("([^:]*):(.*):([^:]*):([^:]*):([^:]*)");

  private TextFields() {}

  /** Parses the values of {@code --leg}, and of {@code --max-net-cost} unless that is null. */
  static Group parseArguments(
      GroupId id, List<String> legTexts, @Nullable String maxNetCost, Markets markets) {
    DecimalMarks decimalMarks = new DecimalMarks();
    List<Leg> legs = new ArrayList<>();
    for (String text : legTexts) {
      String source = "--leg " + text;
      Matcher matcher = LEG_ARGUMENT.matcher(text);
      if (!matcher.matches()) {
        throw new InvalidGroupException(source + ": expected VENUE:SYMBOL:SIDE:QUANTITY:PRICE");
      }
      List<String> fields =
          IntStream.rangeClosed(1, LEG_FIELD_COUNT)
              .mapToObj(index -> matcher.group(index).strip())
              .toList();
      try {
        Units units = markets.getCurrentUnits(fields.get(0), fields.get(1));
        legs.add(parseLeg(fields, units.lotSize(), units.tickSize(), markets));
      } catch (InvalidGroupException e) {
        throw new InvalidGroupException(source + ": " + e.getMessage());
      }
      decimalMarks.addOrderValue(source, fields.get(3));
      decimalMarks.addOrderValue(source, fields.get(4));
    }
    if (maxNetCost != null) {
      decimalMarks.addOtherValue("--max-net-cost", maxNetCost);
    }
    decimalMarks.requireUnambiguous();
    return new Group(
        id, legs, maxNetCost == null ? null : parseDecimal("--max-net-cost", maxNetCost));
  }

  static boolean isAmbiguousNumber(String text) {
    return AMBIGUOUS_NUMBER.matcher(text).matches();
  }

  /** Returns null if {@code text} is no side. */
  static @Nullable Side findSide(String text) {
    return switch (text.toUpperCase(Locale.ROOT).replace(' ', '_')) {
      case "BUY" -> Side.BUY;
      case "SELL" -> Side.SELL;
      case "SELL_SHORT", "SHORT", "SSHORT" -> Side.SELL_SHORT;
      case "SELL_SHORT_EXEMPT" -> Side.SELL_SHORT_EXEMPT;
      default -> null;
    };
  }

  /**
   * Parses the venue, symbol, side, quantity and limit price in {@code cells}. A quantity such as
   * 1.500 is always ambiguous. In a comma-separated file, such a price is a decimal if the
   * reference price rules out 1500.
   */
  static Leg parseCsvLeg(List<String> cells, char separator, Markets markets) {
    Units units =
        separator == ',' ? markets.getCurrentUnits(cells.get(0), cells.get(1)) : Units.NUMBERED;
    Leg leg = parseLeg(cells, BigDecimal.ONE, units.tickSize(), markets);
    if (Math.abs(leg.limitTicks())
        < Math.abs(markets.getInstrument(leg).referenceTicks()) / MAX_REFERENCE_RATIO) {
      requireUnambiguous("limitPrice", cells.get(4));
    }
    return leg;
  }

  private static Leg parseLeg(
      List<String> fields, BigDecimal lotSize, BigDecimal tickSize, Markets markets) {
    Side side = findSide(fields.get(2));
    if (side == null) {
      throw createError("side", fields.get(2), "BUY, SELL, SELL_SHORT or SELL_SHORT_EXEMPT");
    }
    return markets.createLeg(
        fields.get(0),
        fields.get(1),
        side,
        parseDecimal("quantity", fields.get(3), lotSize),
        parseDecimal("limitPrice", fields.get(4), tickSize));
  }

  private static void requireUnambiguous(String field, String text) {
    if (isAmbiguousNumber(text)) {
      throw createError(
          field,
          text,
          "no thousands separator and other than 3 decimals, since this form is ambiguous");
    }
  }

  /** A value such as 151.235 is not ambiguous where its {@code unit} needs three decimal places. */
  private static BigDecimal parseDecimal(String field, String text, BigDecimal unit) {
    return unit.scale() >= 3 && text.contains(".") && isAmbiguousNumber(text)
        ? new BigDecimal(text)
        : parseDecimal(field, text);
  }

  static long parsePositiveInteger(String field, String text, long max) {
    BigDecimal value = parseDecimal(field, text);
    if (value.compareTo(BigDecimal.ONE) < 0
        || value.compareTo(BigDecimal.valueOf(max)) > 0
        || value.stripTrailingZeros().scale() > 0) {
      throw createError(field, text, "a whole number from 1 to " + max);
    }
    return value.longValueExact();
  }

  static InvalidGroupException createError(String field, String text, String expected) {
    return new InvalidGroupException(
        "%s is \"%.80s\": expected %s".formatted(field, text, expected));
  }

  static BigDecimal parseDecimal(String field, String text) {
    if (text.length() > MAX_NUMBER_LENGTH) {
      throw createError(field, text, "at most " + MAX_NUMBER_LENGTH + " characters");
    }
    requireUnambiguous(field, text);
    Matcher grouped = GROUPED_NUMBER.matcher(text);
    String digits = grouped.matches() ? text.replace(grouped.group(1), "") : text;
    try {
      return new BigDecimal(digits.replace(',', '.'));
    } catch (NumberFormatException e) {
      throw createError(field, text, "a decimal number");
    }
  }
}
