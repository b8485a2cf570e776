package io.leglock.checker.model;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** An example of a broken rule, with the group's records as text. */
public record Violation(Rule rule, String group, String detail, List<String> records) {
  private static final int MAX_RECORD_COUNT = 24;

  public static Violation create(Rule rule, String detail, GroupRecords group) {
    Stream<String> requests =
        group.requests().stream()
            .sorted(Comparator.comparingLong(Request::sentMicros))
            .limit(MAX_RECORD_COUNT)
            .map(Request::toString);
    Stream<String> events =
        group.events().stream()
            .sorted(Comparator.comparingLong(VenueEvent::hostMicros))
            .limit(MAX_RECORD_COUNT)
            .map(VenueEvent::toString);
    return new Violation(
        rule, group.key().toString(), detail, Stream.concat(requests, events).toList());
  }
}
