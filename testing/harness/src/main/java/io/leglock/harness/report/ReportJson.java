package io.leglock.harness.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.checker.format.JsonDocument;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.Violation;
import io.leglock.checker.result.AuditResult;
import io.leglock.checker.result.Availability;
import io.leglock.checker.result.Breakdown;
import io.leglock.checker.result.Count;
import io.leglock.checker.result.FailoverTimes;
import io.leglock.checker.result.Tally;
import io.leglock.checker.result.Timeline;
import io.leglock.checker.result.Violations;
import io.leglock.harness.scenario.Objectives;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Builds report.json. docs/checker.md defines its fields. */
final class ReportJson {
  /** Of a longer idle period, the timeline lists only this many steps. */
  private static final int MAX_IDLE_STEPS = 600;

  private final AuditSettings settings;
  private final AuditResult result;
  private final long originMicros;
  private final double measuredSeconds;
  private final Availability availability;

  ReportJson(AuditSettings settings, AuditResult result) {
    this.settings = settings;
    this.result = result;
    // An unbounded measured period shrinks to the steps in which groups were offered.
    long[] offerMicros =
        result.allGroups().timeline().steps().entrySet().stream()
            .filter(step -> step.getValue().tally().getOfferedCount() > 0)
            .mapToLong(step -> toMicros(step.getKey()))
            .sorted()
            .toArray();
    originMicros =
        settings.measuredStartMicros() == 0 ? offerMicros[0] : settings.measuredStartMicros();
    long endMicros =
        settings.measuredEndMicros() == Fault.NEVER
            ? offerMicros[offerMicros.length - 1] + Timeline.STEP_MICROS
            : settings.measuredEndMicros();
    measuredSeconds = (endMicros - originMicros) / 1e6;
    availability =
        Availability.computeAvailability(
            settings, result.commitActivity(), originMicros, endMicros);
  }

  ObjectNode build(
      String title, @Nullable Measurements measurements, @Nullable Objectives objectives) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("formatVersion", 1)
            .put("title", title)
            .put(
                "passed",
                result.violations().countsByPromise().isEmpty() && result.listGaps().isEmpty())
            .put("measuredStartMicros", originMicros)
            .put("measuredSeconds", measuredSeconds)
            .put("lockTtlMs", settings.lockTtlMs())
            .put("clockToleranceMs", settings.clockToleranceMs())
            .put("maxRestartMs", settings.maxRestartMs());
    putSubset(json, result.allGroups());
    json.put("throttleRejects", measurements == null ? null : measurements.throttleRejects());
    json.put(
        "coordinatorCpuMicrosPerGroup",
        measurements == null
            ? null
            : divide(
                measurements.coordinatorCpuMicros(),
                (double) result.allGroups().sumTallies().getCommittedCount(),
                1));
    putLocks(json);
    putViolations(json);
    putFaults(json);
    if (objectives != null || settings.faults().stream().anyMatch(Fault::disruptsCoordinator)) {
      json.set("availability", JsonDocument.MAPPER.valueToTree(availability));
    }
    if (objectives != null) {
      ArrayNode misses = json.putArray("missedObjectives");
      objectives.listMisses(availability).forEach(misses::add);
      // Earlier faults can delay one until no load is left to measure its effect.
      settings.faults().stream()
          .filter(fault -> fault.startMicros() >= settings.measuredEndMicros())
          .forEach(fault -> misses.add(fault.detail() + " started after the measured period"));
    }
    json.putObject("audited")
        .put("groups", result.getCount(Count.GROUPS))
        .put("submissions", result.getCount(Count.SUBMISSIONS))
        .put("statusReads", result.getCount(Count.STATUS_READS))
        .put("streamEvents", result.getCount(Count.STREAM_EVENTS))
        .put("ledgerLines", result.getCount(Count.LEDGER_LINES))
        .put("decisionTimes", result.getCount(Count.DECISION_TIMES))
        .put("requestsWithoutQuorum", result.getCount(Count.REQUESTS_WITHOUT_QUORUM))
        .put("unreportedCommits", result.getCount(Count.UNREPORTED_COMMITS));
    if (result.streamDelayMicros().getTotalCount() > 0) {
      putPercentiles(
          json.putObject("streamDelayMs"), result.streamDelayMicros()::getValueAtPercentile);
    }
    putBreakdowns(json);
    json.set(
        "lossesByHost",
        JsonDocument.MAPPER.valueToTree(
            HostLosses.listLosses(
                result, measurements == null ? Map.of() : measurements.hostNames())));
    putTimeline(json, result.allGroups().timeline());
    if (measurements != null) {
      measurements
          .extraSections()
          .forEach(
              (name, section) -> {
                if (json.putIfAbsent(name, JsonDocument.MAPPER.valueToTree(section)) != null) {
                  throw new IllegalArgumentException(
                      "extraSections has \"" + name + "\", which is a field of the report");
                }
              });
    }
    return json;
  }

  private void putLocks(ObjectNode json) {
    json.put("maxLockMs", result.lockMicros().getMaxValue() / 1e3)
        .put("excusedLocks", result.getCount(Count.EXCUSED_LOCKS));
    if (!settings.creditBounds().isEmpty()) {
      json.putObject("credit")
          .put("auditedTotals", result.creditTotals().totalsByName().size())
          .put("maxUtilization", result.creditTotals().computeMaxUtilization());
    }
    long overrunCount = result.overrunMicros().getTotalCount();
    ObjectNode locks =
        json.putObject("locks")
            .put("count", result.getCount(Count.LOCKS))
            .put("open", result.getCount(Count.OPEN_LOCKS))
            .put("outlivedTtl", overrunCount)
            .put("outlivedTtlRatio", divide(overrunCount, (double) result.getCount(Count.LOCKS), 6))
            .put("executedAfterTtl", result.getCount(Count.EXECUTIONS_AFTER_TTL));
    putPercentiles(locks.putObject("heldMs"), result.lockMicros()::getValueAtPercentile)
        .put("mean", Math.rint(result.lockMicros().getMean()) / 1e3);
    putPercentiles(locks.putObject("pastTtlMs"), result.overrunMicros()::getValueAtPercentile);
    putPercentiles(locks.putObject("excusedMs"), result.excusedMicros()::getValueAtPercentile);
  }

  private void putViolations(ObjectNode json) {
    Violations violations = result.violations();
    json.put(
        "duplicateReservations",
        violations.countsByRule().getOrDefault(Rule.DUPLICATE_RESERVATION, 0L));
    ObjectNode promises = json.putObject("violations");
    for (Rule.Promise promise : Rule.Promise.values()) {
      promises.put(promise.name(), violations.countsByPromise().getOrDefault(promise, 0L));
    }
    json.set("violationsByRule", JsonDocument.MAPPER.valueToTree(violations.countsByRule()));
    result.listGaps().forEach(json.putArray("incomplete")::add);
    ArrayNode examples = json.putArray("violationExamples");
    for (Violation example : violations.examples()) {
      examples
          .addObject()
          .put("promise", example.rule().getPromise().name())
          .setAll(JsonDocument.MAPPER.<ObjectNode>valueToTree(example));
    }
  }

  private void putFaults(ObjectNode json) {
    long maxFailoverMicros = 0;
    ArrayNode faults = json.arrayNode();
    for (Fault fault :
        settings.faults().stream().sorted(Comparator.comparingLong(Fault::startMicros)).toList()) {
      ObjectNode entry = faults.addObject().put("kind", fault.kind().name());
      fault.targets().forEach(entry.putArray("targets")::add);
      fault.peers().forEach(entry.putArray("peers")::add);
      entry
          .put("oneWay", fault.oneWay())
          .put("detail", fault.detail())
          .put("atMs", (fault.startMicros() - originMicros) / 1e3)
          .put(
              "durationMs",
              fault.endMicros() == Fault.NEVER
                  ? null
                  : (fault.endMicros() - fault.startMicros()) / 1e3);
      if (fault.disruptsCoordinator()) {
        FailoverTimes.Failover failover = result.failoverTimes().computeFailover(fault);
        entry
            .put("failoverMs", failover.durationMicros() / 1e3)
            .put("recovered", failover.recovered());
        ArrayNode maskingVenues = entry.putArray("maskedByVenues");
        settings.faults().stream()
            .filter(other -> failover.isMaskedBy(other, fault.startMicros()))
            .flatMap(other -> other.targets().stream())
            .distinct()
            .forEach(maskingVenues::add);
        if (maskingVenues.isEmpty()) {
          maxFailoverMicros = Math.max(maxFailoverMicros, failover.durationMicros());
        }
      }
    }
    json.put("maxFailoverMs", maxFailoverMicros / 1e3).set("faults", faults);
  }

  private void putBreakdowns(ObjectNode json) {
    ArrayNode byLegCount = json.putArray("byLegCount");
    result
        .getTallies(Breakdown.LEG_COUNT)
        .forEach((count, tally) -> putTotals(byLegCount.addObject().put("legCount", count), tally));
    ArrayNode bySize = json.putArray("bySize");
    result
        .getTallies(Breakdown.SIZE)
        .forEach(
            (size, tally) ->
                putTotals(
                    bySize
                        .addObject()
                        .put("minQuantity", size)
                        .put("maxQuantity", Math.max(0, 2 * size - 1)),
                    tally));
    ArrayNode splits = json.putArray("splits");
    for (int index = 0; index < settings.splits().size(); index++) {
      ObjectNode split = JsonDocument.MAPPER.valueToTree(settings.splits().get(index));
      putSubset(split, result.splits().get(index));
      putTimeline(split, result.splits().get(index).timeline());
      splits.add(split);
    }
  }

  private void putTimeline(ObjectNode json, Timeline timeline) {
    ArrayNode rows = json.putArray("timeline");
    Timeline.Step idleStep = Timeline.Step.createEmpty();
    TreeMap<Long, Timeline.Step> steps = new TreeMap<>(timeline.steps());
    steps.forEach(
        (index, step) -> {
          putStep(rows.addObject(), index, step);
          long idleEnd =
              Math.min(
                  Objects.requireNonNullElse(steps.higherKey(index), index),
                  index + MAX_IDLE_STEPS + 1);
          for (long idleIndex = index + 1; idleIndex < idleEnd; idleIndex++) {
            putStep(rows.addObject(), idleIndex, idleStep);
          }
        });
  }

  private void putStep(ObjectNode row, long index, Timeline.Step step) {
    putTally(row.put("atMs", (toMicros(index) - originMicros) / 1000), step.tally());
    row.put("lockedLots", step.lockedLotMicros().get() / Timeline.STEP_MICROS);
  }

  /** Figures of the whole run would hide a short fault, so the two periods are also given apart. */
  private void putSubset(ObjectNode json, AuditResult.Subset subset) {
    putTotals(json, subset.sumTallies());
    if (subset.faultTally().getOfferedCount() > 0) {
      putRatio(json.putObject("duringFaults"), subset.faultTally());
      putRatio(json.putObject("withoutFaults"), subset.faultlessTally());
    }
  }

  private void putTotals(ObjectNode json, Tally tally) {
    putRatio(json, tally);
    json.put("committedPerSecond", divide(tally.getCommittedCount(), measuredSeconds, 1));
  }

  private static void putRatio(ObjectNode json, Tally tally) {
    putTally(json, tally);
    json.put("commitRatio", divide(tally.getCommittedCount(), (double) tally.getOfferedCount(), 6));
  }

  private long toMicros(long stepIndex) {
    return settings.measuredStartMicros() + stepIndex * Timeline.STEP_MICROS;
  }

  private static void putTally(ObjectNode json, Tally tally) {
    json.put("offered", tally.getOfferedCount())
        .put("committed", tally.getCommittedCount())
        .put("aborted", sumCounts(tally.getAbortsByReason()))
        .put("refused", sumCounts(tally.getRefusalsByCode()))
        .put("unknown", tally.getUnknownCount());
    tally.getAbortsByReason().forEach(json.putObject("abortsByReason")::put);
    tally.getRefusalsByCode().forEach(json.putObject("refusalsByCode")::put);
    putPercentiles(json.putObject("commitLatencyMs"), tally::getLatencyMicros)
        .put("mean", Math.rint(tally.getMeanLatencyMicros()) / 1e3);
  }

  private static ObjectNode putPercentiles(
      ObjectNode json, ToLongFunction<Double> microsAtPercentile) {
    return json.put("p50", microsAtPercentile.applyAsLong(50.0) / 1e3)
        .put("p99", microsAtPercentile.applyAsLong(99.0) / 1e3)
        .put("p999", microsAtPercentile.applyAsLong(99.9) / 1e3)
        .put("max", microsAtPercentile.applyAsLong(100.0) / 1e3);
  }

  static long sumCounts(Map<String, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the rounded quotient, or null if {@code divisor} is 0. */
  static @Nullable Double divide(long dividend, double divisor, int decimalPlaces) {
    double scale = Math.pow(10, decimalPlaces);
    return divisor == 0 ? null : Math.rint(dividend / divisor * scale) / scale;
  }
}
