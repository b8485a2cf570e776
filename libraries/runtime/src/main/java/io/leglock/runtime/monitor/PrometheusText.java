package io.leglock.runtime.monitor;

import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.monitor.NodeStatus.Sample;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Exposes {@link Metrics} in the Prometheus text format. Counters named {@code *_bucket}, with the
 * label {@code le} and counts that are not cumulative, become histograms with their {@code *_sum}.
 */
public final class PrometheusText {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final String PREFIX = "leglock_";
  private static final String BUCKET_SUFFIX = "_bucket";

  private static final String SUM_SUFFIX = "_sum";

  private static final Properties HELP_BY_NAME = loadHelp();

  private PrometheusText() {}

  public static byte[] encodeMetrics(Metrics metrics) {
    Map<String, List<Sample>> counters = new HashMap<>();
    Map<String, List<Sample>> gauges = new HashMap<>();
    metrics.forEach(
        (series, value) ->
            (series.kind() == Metrics.Kind.COUNTER ? counters : gauges)
                .computeIfAbsent(PREFIX + series.name(), name -> new ArrayList<>())
                .add(NodeStatus.createSample(series, value)));
    List<MetricSnapshot> snapshots = new ArrayList<>();
    counters.forEach(
        (name, samples) -> {
          if (name.endsWith(BUCKET_SUFFIX)) {
            String histogramName = name.substring(0, name.length() - BUCKET_SUFFIX.length());
            snapshots.add(
                toHistogram(
                    histogramName,
                    samples,
                    counters.getOrDefault(histogramName + SUM_SUFFIX, List.of())));
          } else if (!name.endsWith(SUM_SUFFIX)) {
            snapshots.add(toCounter(name, samples));
          }
        });
    gauges.forEach((name, samples) -> snapshots.add(toGauge(name, samples)));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(snapshots));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  private static MetricSnapshot toCounter(String name, List<Sample> samples) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(findHelp(name));
    for (Sample sample : samples) {
      counter.dataPoint(
          CounterDataPointSnapshot.builder()
              .labels(toLabels(sample))
              .value((double) sample.value())
              .build());
    }
    return counter.build();
  }

  private static MetricSnapshot toGauge(String name, List<Sample> samples) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(findHelp(name));
    for (Sample sample : samples) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(toLabels(sample))
              .value((double) sample.value())
              .build());
    }
    return gauge.build();
  }

  private static MetricSnapshot toHistogram(String name, List<Sample> buckets, List<Sample> sums) {
    Map<Labels, Long> sumsByLabels =
        sums.stream().collect(Collectors.toMap(PrometheusText::toLabels, Sample::value));
    HistogramSnapshot.Builder histogram =
        HistogramSnapshot.builder().name(name).help(findHelp(name));
    buckets.stream()
        .collect(Collectors.groupingBy(PrometheusText::toLabels))
        .forEach(
            (labels, samples) ->
                histogram.dataPoint(
                    HistogramDataPointSnapshot.builder()
                        .labels(labels)
                        .classicHistogramBuckets(toBuckets(samples))
                        .sum(sumsByLabels.getOrDefault(labels, 0L).doubleValue())
                        .build()));
    return histogram.build();
  }

  private static ClassicHistogramBuckets toBuckets(List<Sample> samples) {
    // A scrape can arrive before the last bucket is registered, and the format requires that one.
    Map<Double, Long> countsByBound = new TreeMap<>(Map.of(Double.POSITIVE_INFINITY, 0L));
    for (Sample sample : samples) {
      String bound = Objects.requireNonNull(sample.labels().get("le"), "le");
      countsByBound.put(Double.valueOf(bound.replace("+Inf", "Infinity")), sample.value());
    }
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    countsByBound.forEach(buckets::bucket);
    return buckets.build();
  }

  /** Omits the bound of a bucket. */
  private static Labels toLabels(Sample sample) {
    Map<String, String> labels = new TreeMap<>(sample.labels());
    labels.remove("le");
    return Labels.of(List.copyOf(labels.keySet()), List.copyOf(labels.values()));
  }

  private static @Nullable String findHelp(String name) {
    return HELP_BY_NAME.getProperty(name.substring(PREFIX.length()));
  }

  private static Properties loadHelp() {
    try (InputStream in = PrometheusText.class.getResourceAsStream("metric-help.properties")) {
      Properties help = new Properties();
      help.load(in);
      return help;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
