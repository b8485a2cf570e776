package io.leglock.checker.result;

import io.leglock.checker.fault.QuorumLosses;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.model.VenueLock;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns the records of one group into the figures of a report. It is thread-safe. */
public final class StatisticsRecorder {
  private final AuditSettings settings;
  private final FaultTimes allFaultTimes;
  private final List<FaultTimes> faultTimesBySplit;
  private final FaultTimes quorumLossTimes;
  private final Map<Integer, FaultTimes> downtimesByVenue = new HashMap<>();

  public StatisticsRecorder(AuditSettings settings) {
    this.settings = settings;
    allFaultTimes = new FaultTimes(settings.faults());
    faultTimesBySplit =
        settings.splits().stream()
            .map(
                split ->
                    new FaultTimes(
                        settings.faults().stream().filter(split::isConcernedBy).toList()))
            .toList();
    quorumLossTimes = new FaultTimes(new QuorumLosses(settings).getPeriodsOfAllShards());
    Map<Integer, List<Fault>> faultsByVenue = new HashMap<>();
    for (Fault fault : settings.faults()) {
      if (fault.kind().restartsProcess() || fault.kind() == Fault.Kind.CLOSURE) {
        fault.targets().stream()
            .map(name -> Names.findIndex(name, Names::formatVenue))
            .filter(venue -> venue >= 0)
            .forEach(
                venue ->
                    faultsByVenue.computeIfAbsent(venue, unused -> new ArrayList<>()).add(fault));
      }
    }
    faultsByVenue.forEach((venue, faults) -> downtimesByVenue.put(venue, new FaultTimes(faults)));
  }

  public void recordGroup(
      GroupRecords group, int shard, List<VenueLock> locks, AuditResult result) {
    recordCounts(group, result);
    boolean executed = false;
    for (VenueLock lock : locks) {
      executed |= lock.executed();
      recordLock(lock, result);
    }
    Request first = group.findEarliestRequest(Request::isSubmission, Request::scheduledMicros);
    if (first == null) {
      return;
    }
    Request answer = selectAnswer(group, first);
    result.addCount(Count.UNREPORTED_COMMITS, executed && !answer.hasOutcome() ? 1 : 0);
    long reservedMicros =
        locks.isEmpty() ? first.sentMicros() : VenueLock.findFirstStartMicros(locks);
    result
        .failoverTimes()
        .recordAnswer(shard, reservedMicros - settings.clockToleranceMs() * 1000L, answer);
    recordSubset(result.allGroups(), allFaultTimes, first, answer, locks);
    for (int index = 0; index < settings.splits().size(); index++) {
      if (settings.splits().get(index).includesGroup(first)) {
        recordSubset(
            result.splits().get(index), faultTimesBySplit.get(index), first, answer, locks);
      }
    }
    if (isMeasured(first)) {
      recordBreakdowns(shard, first, answer, result);
      recordStreamDelays(group, answer, result);
    }
    recordActivity(shard, first, answer, result.commitActivity());
  }

  private void recordActivity(int shard, Request first, Request answer, CommitActivity activity) {
    boolean isCommitted = answer.result() == Request.Result.COMMITTED;
    if (isCommitted) {
      activity.recordCommit(shard, answer.answeredMicros());
    }
    long startMicros = first.scheduledMicros();
    if (!isMeasured(first)
        || quorumLossTimes.overlapsInterval(startMicros, answer.answeredMicros())) {
      return;
    }
    for (OrderLeg leg : first.legs()) {
      FaultTimes downtimes = downtimesByVenue.get(leg.venue());
      if (downtimes != null && downtimes.overlapsInterval(startMicros, answer.answeredMicros())) {
        return;
      }
    }
    activity.recordOffer(startMicros, isCommitted);
  }

  private static void recordBreakdowns(
      int shard, Request first, Request answer, AuditResult result) {
    long maxQuantity = 0;
    List<Integer> venues = new ArrayList<>();
    for (OrderLeg leg : first.legs()) {
      maxQuantity =
          Math.max(maxQuantity, leg.quantity().setScale(0, RoundingMode.CEILING).longValue());
      if (!venues.contains(leg.venue())) {
        venues.add(leg.venue());
        recordTally(result.getTally(Breakdown.VENUE, leg.venue()), first, answer);
      }
    }
    recordTally(result.getTally(Breakdown.LEG_COUNT, first.legs().size()), first, answer);
    recordTally(result.getTally(Breakdown.SIZE, Long.highestOneBit(maxQuantity)), first, answer);
    if (shard >= 0) {
      recordTally(result.getTally(Breakdown.SHARD, shard), first, answer);
    }
  }

  private static void recordStreamDelays(GroupRecords group, Request answer, AuditResult result) {
    for (Request request : group.requests()) {
      if (request.isStreamEvent() && answer.hasOutcome()) {
        result
            .streamDelayMicros()
            .recordValue(Math.max(0, request.answeredMicros() - answer.answeredMicros()));
      }
    }
  }

  /**
   * A group ends with its first outcome. Without one, it is refused only if every submission was.
   */
  private static Request selectAnswer(GroupRecords group, Request first) {
    Request answer = group.findFirstOutcomeReply();
    if (answer == null) {
      answer = group.findEarliestRequest(Request::mayHaveStartedGroup, Request::answeredMicros);
    }
    return answer == null ? first : answer;
  }

  private static void recordCounts(GroupRecords group, AuditResult result) {
    result.addCount(Count.GROUPS, 1);
    for (Request request : group.requests()) {
      result.addCount(
          switch (request.kind()) {
            case SUBMIT, RESUBMIT -> Count.SUBMISSIONS;
            case STATUS -> Count.STATUS_READS;
            case STREAM -> Count.STREAM_EVENTS;
          },
          1);
    }
    int lineCount = 0;
    for (VenueEvent event : group.events()) {
      lineCount += event.legs().size();
    }
    result.addCount(Count.LEDGER_LINES, lineCount);
  }

  private void recordLock(VenueLock lock, AuditResult result) {
    result.addCount(Count.LOCKS, 1);
    if (lock.isOpen()) {
      result.addCount(Count.OPEN_LOCKS, 1);
      return;
    }
    long heldMicros = lock.endMicros() - lock.startMicros();
    result.lockMicros().recordValue(heldMicros);
    long overrunMicros = heldMicros - settings.resolveTtlMicros(lock.venue(), lock.ttlMs());
    if (overrunMicros > 0) {
      result.overrunMicros().recordValue(overrunMicros);
      result.addCount(Count.EXECUTIONS_AFTER_TTL, lock.executed() ? 1 : 0);
    }
  }

  private void recordSubset(
      AuditResult.Subset subset,
      FaultTimes faultTimes,
      Request first,
      Request answer,
      List<VenueLock> locks) {
    long originMicros = settings.measuredStartMicros();
    subset
        .timeline()
        .recordGroup(
            first.scheduledMicros() - originMicros, answer, computeLatencyMicros(first, answer));
    for (VenueLock lock : locks) {
      if (!lock.isOpen()) {
        subset
            .timeline()
            .recordLock(
                lock.startMicros() - originMicros,
                lock.endMicros() - lock.startMicros(),
                lock.lots());
      }
    }
    if (isMeasured(first)) {
      boolean metFault =
          faultTimes.overlapsInterval(first.scheduledMicros(), answer.answeredMicros());
      recordTally(metFault ? subset.faultTally() : subset.faultlessTally(), first, answer);
    }
  }

  private boolean isMeasured(Request first) {
    return settings.measuredStartMicros() <= first.scheduledMicros()
        && first.scheduledMicros() < settings.measuredEndMicros();
  }

  private static void recordTally(Tally tally, Request first, Request answer) {
    tally.countOffer();
    tally.countAnswer(answer, computeLatencyMicros(first, answer));
  }

  private static long computeLatencyMicros(Request first, Request answer) {
    return Math.max(0, answer.answeredMicros() - first.scheduledMicros());
  }
}
