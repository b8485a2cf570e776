package io.leglock.checker.result;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.VenueLock;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.HdrHistogram.Histogram;

/**
 * The violations and statistics of a set of groups. Results of disjoint sets merge exactly. Tallies
 * cover the measured period, and all else the whole run.
 *
 * @param splits in the order of the settings
 * @param streamDelayMicros from an outcome's first reply to its stream event, or 0 if that came
 *     first
 * @param lockMicros how long each lock that ended was held
 * @param overrunMicros by how long locks outlived the TTL, for those that did
 * @param excusedMicros how long each excused lock that ended was held
 */
public record AuditResult(
    Violations violations,
    Map<Count, AtomicLong> counts,
    Subset allGroups,
    List<Subset> splits,
    Map<Breakdown, Map<Long, Tally>> breakdowns,
    Histogram streamDelayMicros,
    Histogram lockMicros,
    Histogram overrunMicros,
    Histogram excusedMicros,
    LedgerCoverage coverage,
    FailoverTimes failoverTimes,
    CommitActivity commitActivity,
    CreditTotals creditTotals) {

  /**
   * The figures of all groups, or of one split.
   *
   * @param faultTally the groups that were open during a fault that concerns the subset
   * @param faultlessTally the other groups
   */
  public record Subset(Tally faultTally, Tally faultlessTally, Timeline timeline) {
    private static Subset createEmpty() {
      return new Subset(new Tally(), new Tally(), new Timeline(new ConcurrentHashMap<>()));
    }

    public Tally sumTallies() {
      return new Tally().merge(faultTally).merge(faultlessTally);
    }

    private Subset fork() {
      return new Subset(new Tally(), new Tally(), timeline);
    }

    private void mergeTallies(Subset other) {
      faultTally.merge(other.faultTally);
      faultlessTally.merge(other.faultlessTally);
    }
  }

  public static AuditResult createEmpty(AuditSettings settings) {
    return create(
        settings,
        Subset.createEmpty(),
        settings.splits().stream().map(split -> Subset.createEmpty()).toList());
  }

  /** Returns the tally of each value of {@code breakdown}, in ascending order. */
  public Map<Long, Tally> getTallies(Breakdown breakdown) {
    return new TreeMap<>(breakdowns.getOrDefault(breakdown, Map.of()));
  }

  Tally getTally(Breakdown breakdown, long value) {
    return breakdowns
        .computeIfAbsent(breakdown, unused -> new HashMap<>())
        .computeIfAbsent(value, unused -> Tally.createCoarse());
  }

  public long getCount(Count count) {
    AtomicLong value = counts.get(count);
    return value == null ? 0 : value.get();
  }

  public void addCount(Count count, long increment) {
    AtomicLong value = counts.computeIfAbsent(count, unused -> new AtomicLong());
    value.setPlain(value.getPlain() + increment);
  }

  public void addExcusedLock(VenueLock lock) {
    addCount(Count.EXCUSED_LOCKS, 1);
    if (!lock.isOpen()) {
      excusedMicros.recordValue(lock.endMicros() - lock.startMicros());
    }
  }

  /** Describes what the input lacks for a verdict. An audit with any such gap does not pass. */
  public List<String> listGaps() {
    List<String> gaps = coverage.listGaps();
    long openCount = getCount(Count.EXCUSED_LOCKS) - excusedMicros.getTotalCount();
    if (openCount > 0) {
      gaps.add(
          openCount
              + " locks are still open under a fault that never ended, so their groups may be partly executed");
    }
    return gaps;
  }

  /**
   * Applies the rules that span all groups, once no result remains to be merged. Throws unless both
   * a history and a ledger contributed, so that missing input cannot pass.
   */
  public AuditResult finishAudit() {
    if (getCount(Count.SUBMISSIONS) == 0 || getCount(Count.LEDGER_LINES) == 0) {
      throw new IllegalArgumentException(
          "the input has %d submissions and %d ledger lines: an audit needs at least one of each"
              .formatted(getCount(Count.SUBMISSIONS), getCount(Count.LEDGER_LINES)));
    }
    creditTotals.listViolations().forEach(violations::addViolation);
    return this;
  }

  /** Returns an empty result for one worker thread, which writes to the timelines of this one. */
  public AuditResult createFork(AuditSettings settings) {
    return create(settings, allGroups.fork(), splits.stream().map(Subset::fork).toList());
  }

  /** Adds everything in {@code fork} except its timelines. */
  public void mergeFork(AuditResult fork) {
    violations.merge(fork.violations);
    fork.counts.forEach((count, value) -> addCount(count, value.get()));
    forEachSubset(fork, Subset::mergeTallies);
    fork.breakdowns.forEach(
        (breakdown, tallies) ->
            tallies.forEach((value, tally) -> getTally(breakdown, value).merge(tally)));
    streamDelayMicros.add(fork.streamDelayMicros);
    lockMicros.add(fork.lockMicros);
    overrunMicros.add(fork.overrunMicros);
    excusedMicros.add(fork.excusedMicros);
    coverage.merge(fork.coverage);
    failoverTimes.merge(fork.failoverTimes);
    commitActivity.merge(fork.commitActivity);
    creditTotals.merge(fork.creditTotals);
  }

  /** Adds the result of another audit with equal settings. */
  public void merge(AuditResult other) {
    mergeFork(other);
    forEachSubset(other, (target, source) -> target.timeline.merge(source.timeline));
  }

  private void forEachSubset(AuditResult other, BiConsumer<Subset, Subset> action) {
    action.accept(allGroups, other.allGroups);
    for (int index = 0; index < splits.size(); index++) {
      action.accept(splits.get(index), other.splits.get(index));
    }
  }

  private static AuditResult create(AuditSettings settings, Subset allGroups, List<Subset> splits) {
    return new AuditResult(
        Violations.createEmpty(),
        new EnumMap<>(Count.class),
        allGroups,
        splits,
        new EnumMap<>(Breakdown.class),
        new Histogram(3),
        new Histogram(3),
        new Histogram(3),
        new Histogram(3),
        new LedgerCoverage(new HashMap<>()),
        FailoverTimes.createEmpty(settings),
        CommitActivity.createEmpty(),
        CreditTotals.createEmpty());
  }
}
