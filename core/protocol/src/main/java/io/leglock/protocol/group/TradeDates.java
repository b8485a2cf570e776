package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/** Converts trade dates, which messages and files hold as days since 1970-01-01. */
public final class TradeDates {
  /** The epoch day of an ID without a trade date. */
  public static final int NONE = 0;

  private static final LocalDate MIN_DATE = LocalDate.of(2000, 1, 1);
  private static final LocalDate MAX_DATE = LocalDate.of(2099, 12, 31);
  private static final long MIN_EPOCH_DAY = MIN_DATE.toEpochDay();
  private static final long MAX_EPOCH_DAY = MAX_DATE.toEpochDay();
  private static final int BASIC_FORMAT_LENGTH = "YYYYMMDD".length();

  private TradeDates() {}

  /** Parses 2027-01-08, or 20270108 as FIX writes it. Other orders of the fields are ambiguous. */
  public static LocalDate parseDate(String text) {
    try {
      LocalDate date =
          LocalDate.parse(
              text,
              text.length() == BASIC_FORMAT_LENGTH
                  ? DateTimeFormatter.BASIC_ISO_DATE
                  : DateTimeFormatter.ISO_LOCAL_DATE);
      return LocalDate.ofEpochDay(toEpochDay(date));
    } catch (DateTimeParseException e) {
      throw new InvalidGroupException(
          "tradeDate \"%.40s\" is invalid: expected YYYY-MM-DD or YYYYMMDD".formatted(text));
    }
  }

  /** Returns {@link #NONE} for a null {@code date}. */
  public static int toEpochDay(@Nullable LocalDate date) {
    if (date == null) {
      return NONE;
    }
    if (date.isBefore(MIN_DATE) || date.isAfter(MAX_DATE)) {
      throw new InvalidGroupException(
          "tradeDate " + date + " is outside " + MIN_DATE + " to " + MAX_DATE);
    }
    return (int) date.toEpochDay();
  }

  public static String formatEpochDay(int epochDay) {
    return LocalDate.ofEpochDay(epochDay).toString();
  }

  /** Reads {@link #NONE} or the epoch day of a valid trade date. */
  public static int decodeEpochDay(Decoder in) {
    return requireEpochDay(in.readInt());
  }

  static int requireEpochDay(int epochDay) {
    if (epochDay != NONE && (epochDay < MIN_EPOCH_DAY || epochDay > MAX_EPOCH_DAY)) {
      throw new MalformedDataException("epoch day " + epochDay + " is not a valid trade date");
    }
    return epochDay;
  }
}
