package io.leglock.harness.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.leglock.gateway.json.GroupJson;
import io.leglock.gateway.json.GroupRequest;
import io.leglock.harness.scenario.Scenario;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.market.Markets;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Recorded groups, validated and sorted by their send time. */
public final class Trace {
  private static final int MAX_GROUP_COUNT = 10_000_000;
  private static final long MAX_AT_MICROS = 86_400_000_000L;

  private final List<Arrival> arrivals;

  private Trace(List<Arrival> arrivals) {
    this.arrivals = arrivals;
  }

  /** Reads JSON Lines of groups, each with {@code atMicros}, in any order. */
  public static Trace readFile(Path file, Scenario scenario) throws IOException {
    List<Arrival> arrivals = new ArrayList<>();
    Markets markets = scenario.createMarkets();
    // ISO 8859-1 preserves the bytes of each line, which the JSON parser then decodes.
    try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
      long lineNumber = 1;
      for (String line = reader.readLine(); line != null; line = reader.readLine(), lineNumber++) {
        try {
          if (!line.isBlank()) {
            arrivals.add(parseArrival(line.getBytes(ISO_8859_1), scenario, markets));
          }
        } catch (InvalidGroupException e) {
          throw new IllegalArgumentException(
              file + ": line " + lineNumber + ": " + e.getMessage(), e);
        }
        if (arrivals.size() > MAX_GROUP_COUNT) {
          throw new IllegalArgumentException(
              file + " has more than " + MAX_GROUP_COUNT + " groups");
        }
      }
    }
    if (arrivals.isEmpty()) {
      throw new IllegalArgumentException(file + " has no group");
    }
    arrivals.sort(Comparator.comparingLong(Arrival::offsetNs));
    return new Trace(arrivals);
  }

  private static Arrival parseArrival(byte[] line, Scenario scenario, Markets markets) {
    GroupRequest request = GroupJson.readRequest(line, markets);
    markets.validateGroup(request.group());
    Long atMicros = request.atMicros();
    if (atMicros == null || atMicros < 0 || atMicros > MAX_AT_MICROS) {
      throw new InvalidGroupException(
          "atMicros is "
              + Objects.toString(atMicros, "missing")
              + ": expected 0 to "
              + MAX_AT_MICROS);
    }
    Duration timeout =
        Objects.requireNonNullElse(
            request.timeout(), Duration.ofMillis(scenario.workload().timeoutMs()));
    return new Arrival(atMicros * 1_000, request.group(), timeout.toNanos());
  }

  /** Returns the whole seconds that cover every group. */
  public long getDurationSeconds() {
    return arrivals.get(arrivals.size() - 1).offsetNs() / 1_000_000_000 + 1;
  }

  public double getMeanRate() {
    return (double) arrivals.size() / (double) getDurationSeconds();
  }

  Iterator<Arrival> selectShare(Predicate<GroupId> isInShare, long endOffsetNs) {
    return arrivals.stream()
        .filter(arrival -> arrival.offsetNs() < endOffsetNs && isInShare.test(arrival.group().id()))
        .toList()
        .iterator();
  }
}
