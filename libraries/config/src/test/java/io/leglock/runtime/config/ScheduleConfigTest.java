package io.leglock.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.market.VenueSchedule;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScheduleConfigTest {
  private static final String NEW_YORK = "timeZone: America/New_York, ";

  /** New York changes its offset on 14 March and 7 November 2027. 8 January is a Friday. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          hours: [09:30-16:00]                         | 2027-01-08T14:29:59Z | 2027-01-08T14:30Z | 2027-01-08T21:00Z
          hours: [09:30-16:00]                         | 2027-01-08T14:30Z | 2027-01-08T14:30Z | 2027-01-08T21:00Z
          hours: [09:30-16:00], days: [Mon-Fri]        | 2027-01-08T21:00Z | 2027-01-11T14:30Z | 2027-01-11T21:00Z
          hours: [09:30-16:00], days: [Mon-Fri]        | 2027-03-12T21:00Z | 2027-03-15T13:30Z | 2027-03-15T20:00Z
          hours: [18:00-17:00], days: [Sun-Thu]        | 2027-01-08T12:00Z | 2027-01-08T12:00Z | 2027-01-08T22:00Z
          hours: [18:00-17:00], days: [Sun-Thu]        | 2027-01-08T22:00Z | 2027-01-10T23:00Z | 2027-01-11T22:00Z
          hours: [17:00-17:00], days: [Sun-Thu]        | 2027-01-10T12:00Z | 2027-01-10T22:00Z | 2027-01-15T22:00Z
          hours: [22:00-06:00]                         | 2027-03-13T12:00Z | 2027-03-14T03:00Z | 2027-03-14T10:00Z
          hours: [22:00-06:00]                         | 2027-11-06T12:00Z | 2027-11-07T02:00Z | 2027-11-07T11:00Z
          hours: [02:30-05:00]                         | 2027-03-14T05:00Z | 2027-03-14T07:30Z | 2027-03-14T09:00Z
          hours: [02:30-03:00], days: [sunday]         | 2027-03-14T05:00Z | 2027-03-21T06:30Z | 2027-03-21T07:00Z
          hours: [01:30-05:00]                         | 2027-11-07T04:00Z | 2027-11-07T05:30Z | 2027-11-07T10:00Z
          hours: [12:30-15:00, 9:00 - 11:30]           | 2027-01-08T05:00Z | 2027-01-08T14:00Z | 2027-01-08T16:30Z
          hours: [9:30:05-15:59:30]                    | 2027-01-08T05:00Z | 2027-01-08T14:30:05Z | 2027-01-08T20:59:30Z
          hours: [09:00-12:00, 11:00-24:00]            | 2027-01-08T05:00Z | 2027-01-08T14:00Z | 2027-01-09T05:00Z
          days: [MON, tues, Wed-Fri]                   | 2027-01-09T05:00Z | 2027-01-11T05:00Z | 2027-01-16T05:00Z
          days: [Mon-Fri], holidays: [2027-01-11]      | 2027-01-09T05:00Z | 2027-01-12T05:00Z | 2027-01-16T05:00Z
          holidays: [20271224]                         | 2027-01-09T05:00Z | 2027-01-09T05:00Z | 2027-12-24T05:00Z
          days: [Fri], closedUntil: 2027-01-08 15:00-0500 | 2027-01-01T12:00Z | 2027-01-08T20:00Z | 2027-01-09T05:00Z
          days: [Fri], closedUntil: 2027-01-08T20:00Z  | 2027-01-01T12:00Z | 2027-01-08T20:00Z | 2027-01-09T05:00Z
          """)
  void findsTheNextOpenInterval(String fields, String time, String opening, String closing) {
    VenueSchedule schedule = parseEntry(NEW_YORK + fields).toSchedule();

    assertThat(schedule.findOpeningMs(parseMs(time))).isEqualTo(parseMs(opening));
    assertThat(schedule.findClosingMs(parseMs(opening), VenueSchedule.NEVER))
        .isEqualTo(parseMs(closing));
    assertThat(schedule.isOpen(parseMs(closing) - 1)).isTrue();
    assertThat(schedule.isOpen(parseMs(closing))).isFalse();
  }

  @Test
  void closedVenueNeverOpensAndOneWithWholeDaysNeverCloses() {
    assertThat(parseEntry(NEW_YORK + "days: [Mon], closed: true").toSchedule().findOpeningMs(0))
        .isEqualTo(VenueSchedule.NEVER);
    assertThat(
            parseEntry(NEW_YORK + "hours: [00:00-24:00]")
                .toSchedule()
                .findClosingMs(0, VenueSchedule.NEVER))
        .isEqualTo(VenueSchedule.NEVER);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          hours: [09:30-16:00]                           | timeZone is missing
          timeZone: EST, hours: [09:30-16:00]            | timeZone "EST" is unknown
          timeZone: UTC                                  | timeZone "UTC" has no effect
          timeZone: UTC, hours: [9:30-4:00]              | hours "9:30-4:00" is ambiguous
          timeZone: UTC, hours: [9:30am-4pm]             | hours "9:30am-4pm" is invalid
          timeZone: UTC, hours: [09:30-25:00]            | hours "09:30-25:00" is invalid
          timeZone: UTC, hours: []                       | hours is empty
          timeZone: UTC, days: []                        | days is empty
          timeZone: UTC, days: [1-5]                     | days "1-5" is invalid
          timeZone: UTC, holidays: [01/02/2027]          | holidays "01/02/2027" is invalid
          closedUntil: 2027-01-08T09:00                  | closedUntil "2027-01-08T09:00" is invalid
          closed: true, closedUntil: 2027-01-08T09:00Z   | expected only one
          timezone: UTC, days: [Mon]                     | unknown field
          """)
  void errorNamesTheFieldAndTheValue(String fields, String expectedMessage) {
    assertThatThrownBy(() -> parseEntry(fields)).hasMessageContaining(expectedMessage);
  }

  @Test
  void entrySurvivesItsYaml() {
    for (String fields :
        new String[] {
          "closed: true",
          "closedUntil: 2027-01-08T09:00Z",
          NEW_YORK + "hours: [09:30-16:00], days: [Mon-Fri], holidays: [2027-01-11, 20270112]"
        }) {
      ScheduleConfig entry = parseEntry(fields);
      assertThat(parseYaml(YamlFiles.formatValue(entry))).isEqualTo(entry);
    }
  }

  private static ScheduleConfig parseEntry(String fields) {
    return parseYaml("{venue: V01, " + fields + "}");
  }

  private static ScheduleConfig parseYaml(String text) {
    return YamlFiles.parseBytes(
        "entry", text.getBytes(StandardCharsets.UTF_8), ScheduleConfig.class);
  }

  private static long parseMs(String time) {
    return OffsetDateTime.parse(time).toInstant().toEpochMilli();
  }
}
