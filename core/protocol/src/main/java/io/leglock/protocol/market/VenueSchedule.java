package io.leglock.protocol.market;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * When a venue takes new groups. Times are Unix milliseconds.
 *
 * @param closedUntilMs the venue is closed before this time, whatever its {@code periods}
 * @param periods the daily trading periods, or none if the venue trades at all hours
 * @param days the days on which a period starts
 * @param holidays the dates on which none starts
 */
public record VenueSchedule(
    long closedUntilMs,
    ZoneId timeZone,
    List<Period> periods,
    Set<DayOfWeek> days,
    Set<LocalDate> holidays) {
  public static final long NEVER = Long.MAX_VALUE;
  public static final long NOT_CLOSED = Long.MIN_VALUE;
  public static final VenueSchedule ALWAYS_OPEN = ofClosure(NOT_CLOSED);
  public static final VenueSchedule ALWAYS_CLOSED = ofClosure(NEVER);

  private static final int DAYS_PER_WEEK = 7;

  /**
   * Includes {@code start} and excludes {@code end}, which is on the next day unless it is later.
   */
  public record Period(LocalTime start, LocalTime end) {}

  private record Interval(long startMs, long endMs) {}

  /** Returns a schedule without daily periods. */
  public static VenueSchedule ofClosure(long closedUntilMs) {
    return new VenueSchedule(
        closedUntilMs, ZoneOffset.UTC, List.of(), EnumSet.allOf(DayOfWeek.class), Set.of());
  }

  public boolean isOpen(long timeMs) {
    return findOpeningMs(timeMs) == timeMs;
  }

  /**
   * Returns the first time from {@code timeMs} on at which the venue is open, or {@link #NEVER}.
   */
  public long findOpeningMs(long timeMs) {
    long earliestMs = Math.max(timeMs, closedUntilMs);
    if (earliestMs == NEVER || periods.isEmpty()) {
      return earliestMs;
    }
    return streamIntervals(earliestMs)
        .mapToLong(interval -> Math.max(interval.startMs, earliestMs))
        .findFirst()
        .orElse(NEVER);
  }

  /** Returns the first time from {@code timeMs} on at which it is closed, or else {@code maxMs}. */
  public long findClosingMs(long timeMs, long maxMs) {
    if (timeMs < closedUntilMs || periods.isEmpty()) {
      return timeMs < closedUntilMs ? timeMs : maxMs;
    }
    long closingMs = timeMs;
    Iterator<Interval> intervals = streamIntervals(timeMs).iterator();
    while (closingMs < maxMs && intervals.hasNext()) {
      Interval interval = intervals.next();
      if (interval.startMs > closingMs) {
        return closingMs;
      }
      closingMs = Math.max(closingMs, interval.endMs);
    }
    return maxMs;
  }

  /** Formats {@code timeMs} in ISO 8601, with the offset of {@code timeZone}. */
  public String formatTime(long timeMs) {
    return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
        Instant.ofEpochMilli(timeMs).atZone(timeZone));
  }

  /**
   * Returns the intervals that end after {@code timeMs}, by start. They cover two weeks beyond the
   * last holiday, since a change of the zone's offset can leave a period empty in one.
   */
  private Stream<Interval> streamIntervals(long timeMs) {
    LocalDate today = Instant.ofEpochMilli(timeMs).atZone(timeZone).toLocalDate();
    LocalDate lastDate =
        Stream.concat(Stream.of(today), holidays.stream())
            .max(Comparator.naturalOrder())
            .orElseThrow()
            .plusDays(2 * DAYS_PER_WEEK);
    return today
        .minusDays(1)
        .datesUntil(lastDate.plusDays(1))
        .filter(date -> days.contains(date.getDayOfWeek()) && !holidays.contains(date))
        .flatMap(
            date ->
                periods.stream()
                    .map(period -> createInterval(date, period))
                    .sorted(Comparator.comparingLong(Interval::startMs)))
        .filter(interval -> interval.endMs > Math.max(timeMs, interval.startMs));
  }

  private Interval createInterval(LocalDate date, Period period) {
    LocalDate endDate = period.end.isAfter(period.start) ? date : date.plusDays(1);
    return new Interval(toUnixTimeMs(date, period.start), toUnixTimeMs(endDate, period.end));
  }

  /** A local time that the zone skips moves forward by the gap. A repeated one is the first. */
  private long toUnixTimeMs(LocalDate date, LocalTime time) {
    return date.atTime(time).atZone(timeZone).toInstant().toEpochMilli();
  }
}
