package io.leglock.checker.result;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.VenueLock;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.HdrHistogram.Histogram;

/**
 * The violations and statistics of a set of groups. Results of disjoint sets merge exactly. Tallies
 * cover the measured period, and all else the whole run.
 *
 * @param splits in the order of the settings
 * @param talliesBySize by the largest power of two that is not above the largest leg's quantity
 * @param lockMicros how long each lock that ended was held
 * @param overrunMicros by how long locks outlived the TTL, for those that did
 * @param excusedMicros how long each excused lock that ended was held
 */
public record AuditResult(
    Violations violations,
    Map<Count, AtomicLong> counts,
    Subset allGroups,
    List<Subset> splits,
    Map<Long, Tally> talliesByLegCount,
    Map<Long, Tally> talliesBySize,
    Histogram lockMicros,
    Histogram overrunMicros,
    Histogram excusedMicros,
    LedgerCoverage coverage,
    FailoverTimes failoverTimes) {

  /** The figures of all groups, or of one split. */
  public record Subset(Tally tally, Timeline timeline) {
    private static Subset createEmpty() {
      return new Subset(new Tally(), new Timeline(new ConcurrentHashMap<>()));
    }

    private Subset fork() {
      return new Subset(new Tally(), timeline);
    }
  }

  public static AuditResult createEmpty(AuditSettings settings) {
    return create(
        settings,
        Subset.createEmpty(),
        settings.splits().stream().map(split -> Subset.createEmpty()).toList());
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

  /** Throws unless both a history and a ledger contributed, so that missing input cannot pass. */
  public AuditResult requireEvidence() {
    if (getCount(Count.SUBMISSIONS) == 0 || getCount(Count.LEDGER_LINES) == 0) {
      throw new IllegalArgumentException(
          "the input has %d submissions and %d ledger lines: an audit needs at least one of each"
              .formatted(getCount(Count.SUBMISSIONS), getCount(Count.LEDGER_LINES)));
    }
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
    forEachSubset(fork, (target, source) -> target.tally.merge(source.tally));
    fork.talliesByLegCount.forEach(
        (key, tally) -> talliesByLegCount.merge(key, tally, Tally::merge));
    fork.talliesBySize.forEach((key, tally) -> talliesBySize.merge(key, tally, Tally::merge));
    lockMicros.add(fork.lockMicros);
    overrunMicros.add(fork.overrunMicros);
    excusedMicros.add(fork.excusedMicros);
    coverage.merge(fork.coverage);
    failoverTimes.merge(fork.failoverTimes);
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
        new HashMap<>(),
        new HashMap<>(),
        new Histogram(3),
        new Histogram(3),
        new Histogram(3),
        new LedgerCoverage(new HashMap<>()),
        FailoverTimes.createEmpty(settings));
  }
}
