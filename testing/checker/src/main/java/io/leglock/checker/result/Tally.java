package io.leglock.checker.result;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.leglock.checker.model.Request;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** How a set of distinct groups ended. It is not thread-safe. */
@JsonAutoDetect(fieldVisibility = Visibility.ANY, getterVisibility = Visibility.NONE)
public final class Tally {
  private final int latencyUnitMicros;
  private final Histogram commitLatency;
  private final SortedMap<String, Long> abortsByReason = new TreeMap<>();
  private final SortedMap<String, Long> refusalsByCode = new TreeMap<>();
  private long offeredCount;
  private long unknownCount;

  /** Creates a tally whose latencies are exact to 0.1%. */
  Tally() {
    this(1, 3);
  }

  private Tally(int latencyUnitMicros, int significantDigits) {
    this.latencyUnitMicros = latencyUnitMicros;
    this.commitLatency = new Histogram(significantDigits);
  }

  /** Creates a tally of a few kilobytes, whose latencies are exact to 0.25 ms or 1%. */
  static Tally createCoarse() {
    return new Tally(250, 2);
  }

  static <K> void mergeCounts(Map<K, Long> target, Map<K, Long> source) {
    source.forEach((key, count) -> target.merge(key, count, Long::sum));
  }

  public long getOfferedCount() {
    return offeredCount;
  }

  public long getCommittedCount() {
    return commitLatency.getTotalCount();
  }

  public long getUnknownCount() {
    return unknownCount;
  }

  public Map<String, Long> getAbortsByReason() {
    return abortsByReason;
  }

  public Map<String, Long> getRefusalsByCode() {
    return refusalsByCode;
  }

  public long getLatencyMicros(double percentile) {
    return commitLatency.getValueAtPercentile(percentile) * latencyUnitMicros;
  }

  public double getMeanLatencyMicros() {
    return commitLatency.getMean() * latencyUnitMicros;
  }

  /** Returns how many groups committed with a latency above {@code latencyMicros}. */
  public long countSlowerCommits(long latencyMicros) {
    long lowest = commitLatency.nextNonEquivalentValue(latencyMicros / latencyUnitMicros);
    return lowest > commitLatency.getMaxValue()
        ? 0
        : commitLatency.getCountBetweenValues(lowest, commitLatency.getMaxValue());
  }

  void countOffer() {
    offeredCount++;
  }

  /** Counts the request that determines how a group ended. */
  void countAnswer(Request answer, long latencyMicros) {
    switch (answer.result()) {
      case COMMITTED ->
          commitLatency.recordValue((latencyMicros + latencyUnitMicros - 1) / latencyUnitMicros);
      case ABORTED -> abortsByReason.merge(getReason(answer), 1L, Long::sum);
      case REFUSED, CONFLICT -> refusalsByCode.merge(getReason(answer), 1L, Long::sum);
      case UNKNOWN, PENDING, NOT_FOUND -> unknownCount++;
    }
  }

  Tally merge(Tally other) {
    offeredCount += other.offeredCount;
    unknownCount += other.unknownCount;
    commitLatency.add(other.commitLatency);
    mergeCounts(abortsByReason, other.abortsByReason);
    mergeCounts(refusalsByCode, other.refusalsByCode);
    return this;
  }

  private static String getReason(Request answer) {
    return answer.reason().isEmpty() ? answer.result().name() : answer.reason();
  }
}
