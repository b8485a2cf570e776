package io.leglock.harness.scenario;

import static io.leglock.harness.scenario.ScenarioChecks.parseName;
import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.venue.settings.VenueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The rules from which the settings of each venue follow.
 *
 * @param provisionedRate the group rate for which book depth and session caps are sized; if absent,
 *     the rate of the workload
 * @param overrides by venue name, the fields of {@link VenueSettings} that replace derived ones
 */
public record VenueProfile(
    @Nullable Double provisionedRate,
    Latency latency,
    Throttle throttle,
    Books books,
    Clock clock,
    Map<String, Map<String, Object>> overrides) {
  private static final double HIGH_LOAD_LEGS_PER_SECOND = 50_000;

  public VenueProfile {
    if (provisionedRate != null) {
      requireRange("provisionedRate", provisionedRate, 0.1, Workload.MAX_RATE);
    }
  }

  /** The medians of the venues other than the hot one are spaced evenly over their range. */
  public record Latency(
      double minMs,
      double maxMs,
      double hotMedianMs,
      double minMedianMs,
      double maxMedianMs,
      double episodeMs) {}

  /** The session counts hold up to {@code referenceRate}, and grow in proportion above it. */
  public record Throttle(
      int hotSessionCount,
      int coldSessionCount,
      double referenceRate,
      int windowLimit,
      VenueConfig.Overflow overflow) {
    public Throttle {
      requireRange("referenceRate", referenceRate, 0.1, Workload.MAX_RATE);
    }
  }

  /** As {@link VenueSettings.Books}, whose expected demand follows from the workload. */
  public record Books(long baseLots, double demandMs, double replenishMs, double takerRatio) {}

  /** Each venue draws its offset and its drift uniformly, with either sign. */
  public record Clock(double maxOffsetMs, double maxDriftPpm) {}

  /** Returns the settings of each venue, by index. */
  public List<VenueSettings> createSettings(ClusterSize cluster, Workload workload, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double rate = Objects.requireNonNullElse(provisionedRate, workload.rate());
    int hotVenue = workload.getHotVenueIndex();
    int coldCount = cluster.venueCount() - 1;
    double hotLegCount = workload.getMeanHotLegCount();
    double coldLegCount = (workload.getMeanLegCount() - hotLegCount) / coldCount;
    List<VenueSettings> settings = new ArrayList<>();
    for (int index = 0; index < coldCount; index++) {
      double fraction = coldCount == 1 ? 0.5 : index / (coldCount - 1.0);
      double medianMs =
          latency.minMedianMs() + fraction * (latency.maxMedianMs() - latency.minMedianMs());
      settings.add(createVenue(medianMs, throttle.coldSessionCount(), coldLegCount, rate, random));
    }
    settings.add(
        hotVenue,
        createVenue(latency.hotMedianMs(), throttle.hotSessionCount(), hotLegCount, rate, random));
    overrides.forEach(
        (name, fields) -> {
          int venue = parseName("venues.overrides", name, NameFormat.VENUE, settings.size());
          settings.set(
              venue,
              YamlFiles.applyOverrides(
                  "venues.overrides." + name, settings.get(venue), fields, VenueSettings.class));
        });
    return settings;
  }

  private VenueSettings createVenue(
      double medianMs,
      int sessionCount,
      double legsPerGroup,
      double rate,
      SplittableRandom random) {
    int scaledSessionCount =
        (int) Math.floor(sessionCount * Math.max(1, rate / throttle.referenceRate()));
    return new VenueSettings(
        new VenueSettings.Latency(latency.minMs(), medianMs, latency.maxMs(), latency.episodeMs()),
        new VenueConfig.Throttle(scaledSessionCount, throttle.windowLimit(), throttle.overflow()),
        new VenueSettings.Books(
            books.baseLots(),
            books.demandMs(),
            rate * legsPerGroup,
            books.replenishMs(),
            books.takerRatio()),
        new VenueConfig.Clock(
            clock.maxOffsetMs() * random.nextDouble(-1, 1),
            clock.maxDriftPpm() * random.nextDouble(-1, 1)),
        rate * legsPerGroup > HIGH_LOAD_LEGS_PER_SECOND,
        VenueConfig.DEFAULT.lockTtlMs(),
        VenueConfig.DEFAULT.minOneWayDelayMs());
  }
}
