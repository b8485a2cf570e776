package io.leglock.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.VenueSchedule;
import io.leglock.protocol.validation.FieldChecks;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * When one venue takes new groups, as {@code cluster.yaml} states it.
 *
 * @param venue the process name
 * @param closed whether the venue is closed until an operator opens it
 * @param closedUntil an ISO 8601 time before which the venue is closed
 * @param timeZone the IANA zone of {@code hours}, {@code days} and {@code holidays}
 * @param hours daily periods such as {@code 09:30-16:00}; if absent, whole days
 * @param days the days on which a period starts, such as {@code Mon-Fri}; if absent, all
 * @param holidays the dates on which none starts
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record ScheduleConfig(
    String venue,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean closed,
    @Nullable String closedUntil,
    @Nullable String timeZone,
    @Nullable List<String> hours,
    @Nullable List<String> days,
    List<String> holidays) {
  private static final int MAX_PERIOD_COUNT = 24;
  private static final int MAX_HOLIDAY_COUNT = 1_000;
  private static final Instant MAX_TIME = Instant.parse("2100-01-01T00:00:00Z");
  private static final String TIME_REGEX = "([01]?[0-9]|2[0-3]):([0-5][0-9](?::[0-5][0-9])?)";
  private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("H:mm[:ss]");
  private static final String RANGE_SEPARATOR_REGEX = " *[-\u2013] *";
  private static final Pattern PERIOD_PATTERN =
      Pattern.compile(TIME_REGEX + RANGE_SEPARATOR_REGEX + "(?:" + TIME_REGEX + "|24:00)");

  public ScheduleConfig {
    FieldChecks.requirePresent("venue", venue);
    venue = venue.strip().toUpperCase(Locale.ROOT);
    if (NameFormat.VENUE.findIndex(venue) < 0) {
      throw new IllegalArgumentException(
          "venue \"%.80s\" is invalid: expected a process name such as V01".formatted(venue));
    }
    requireNotEmpty("hours", hours);
    requireNotEmpty("days", days);
    holidays = Objects.requireNonNullElse(holidays, List.of());
    if (closed && closedUntil != null) {
      throw new IllegalArgumentException(
          "closed is true and closedUntil is %.80s: expected only one".formatted(closedUntil));
    }
    parseSchedule(closed, closedUntil, timeZone, hours, days, holidays);
  }

  /** Returns the entry of a venue that is always open. */
  public static ScheduleConfig ofVenue(String venue) {
    return new ScheduleConfig(venue, false, null, null, null, null, List.of());
  }

  public ScheduleConfig withClosure(boolean isClosed, @Nullable String newClosedUntil) {
    return new ScheduleConfig(venue, isClosed, newClosedUntil, timeZone, hours, days, holidays);
  }

  public VenueSchedule toSchedule() {
    return parseSchedule(closed, closedUntil, timeZone, hours, days, holidays);
  }

  /** Parses an ISO 8601 time, also with a space before the hour or an offset such as -0500. */
  public static Instant parseTime(String field, String text) {
    return FieldChecks.parseTime(
        field,
        text.strip()
            .replaceFirst("^([0-9-]{10}) ", "$1T")
            .replaceFirst("(:[0-9]{2}) ?([+-][0-9]{2})([0-9]{2})$", "$1$2:$3"));
  }

  /** An empty list could mean both "never" and "always". */
  private static void requireNotEmpty(String field, @Nullable List<String> values) {
    if (values != null && values.isEmpty()) {
      throw new IllegalArgumentException(field + " is empty: expected an entry, or no such field");
    }
  }

  private static VenueSchedule parseSchedule(
      boolean closed,
      @Nullable String closedUntil,
      @Nullable String timeZone,
      @Nullable List<String> hours,
      @Nullable List<String> days,
      List<String> holidays) {
    long closedUntilMs = closed ? VenueSchedule.NEVER : parseClosedUntilMs(closedUntil);
    if (hours == null && days == null && holidays.isEmpty()) {
      if (timeZone != null) {
        throw new IllegalArgumentException(
            "timeZone \"%.80s\" has no effect: expected hours, days or holidays with it"
                .formatted(timeZone));
      }
      return VenueSchedule.ofClosure(closedUntilMs);
    }
    List<String> periods = Objects.requireNonNullElse(hours, List.of("00:00-24:00"));
    FieldChecks.requireRange("size of hours", periods.size(), 1, MAX_PERIOD_COUNT);
    FieldChecks.requireRange("size of holidays", holidays.size(), 0, MAX_HOLIDAY_COUNT);
    return new VenueSchedule(
        closedUntilMs,
        parseTimeZone(timeZone),
        periods.stream().map(ScheduleConfig::parsePeriod).toList(),
        days == null
            ? EnumSet.allOf(DayOfWeek.class)
            : days.stream().flatMap(range -> parseDays(range).stream()).collect(Collectors.toSet()),
        holidays.stream().map(ScheduleConfig::parseHoliday).collect(Collectors.toSet()));
  }

  private static long parseClosedUntilMs(@Nullable String text) {
    if (text == null) {
      return VenueSchedule.NOT_CLOSED;
    }
    Instant time = parseTime("closedUntil", text);
    if (time.isBefore(Instant.EPOCH) || time.isAfter(MAX_TIME)) {
      throw new IllegalArgumentException("closedUntil " + text + " is outside 1970 to 2099");
    }
    return time.toEpochMilli();
  }

  /** Abbreviations such as CET and offsets are rejected, since their daylight saving is unclear. */
  private static ZoneId parseTimeZone(@Nullable String text) {
    if (text == null) {
      throw new IllegalArgumentException(
          "timeZone is missing: expected that of the venue's hours, such as America/New_York");
    }
    if (text.strip().equalsIgnoreCase("UTC")) {
      return ZoneOffset.UTC;
    }
    return ZoneId.getAvailableZoneIds().stream()
        .filter(id -> id.contains("/") && id.equalsIgnoreCase(text.strip().replace(' ', '_')))
        .findFirst()
        .map(ZoneId::of)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "timeZone \"%.80s\" is unknown: expected UTC or a name such as America/New_York"
                        .formatted(text)));
  }

  private static VenueSchedule.Period parsePeriod(String text) {
    Matcher matcher = PERIOD_PATTERN.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "hours \"%.80s\" is invalid: expected two 24-hour times such as 09:30-16:00"
              .formatted(text));
    }
    Function<Integer, LocalTime> toTime =
        group ->
            matcher.group(group) == null
                ? LocalTime.MIDNIGHT
                : LocalTime.parse(
                    matcher.group(group) + ":" + matcher.group(group + 1), TIME_FORMAT);
    VenueSchedule.Period period = new VenueSchedule.Period(toTime.apply(1), toTime.apply(3));
    // 9:30-4:00 is more likely a 12-hour time than a period of 18.5 hours.
    if (!period.end().isAfter(period.start())
        && String.valueOf(matcher.group(3)).matches("[1-9]")) {
      throw new IllegalArgumentException(
          "hours \"%s\" is ambiguous: expected a 24-hour end such as %d:%s, or 0%s:%s for the next morning"
              .formatted(
                  text,
                  period.end().getHour() + 12,
                  matcher.group(4),
                  matcher.group(3),
                  matcher.group(4)));
    }
    return period;
  }

  /** A range can wrap around the week, as Sun-Thu does. */
  private static Set<DayOfWeek> parseDays(String text) {
    String[] names = text.strip().split(RANGE_SEPARATOR_REGEX, 2);
    DayOfWeek lastDay = parseDay(names[names.length - 1], text);
    Set<DayOfWeek> range = EnumSet.of(lastDay);
    for (DayOfWeek day = parseDay(names[0], text); day != lastDay; day = day.plus(1)) {
      range.add(day);
    }
    return range;
  }

  private static DayOfWeek parseDay(String name, String text) {
    return Arrays.stream(DayOfWeek.values())
        .filter(day -> name.length() >= 3 && day.name().startsWith(name.toUpperCase(Locale.ROOT)))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "days \"%.80s\" is invalid: expected a day such as Mon, or a range such as Mon-Fri"
                        .formatted(text)));
  }

  private static LocalDate parseHoliday(String text) {
    try {
      return TradeDates.parseDate(text.strip());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "holidays \"%.80s\" is invalid: expected a date from 2000 to 2099, such as 2027-12-24"
              .formatted(text),
          e);
    }
  }
}
