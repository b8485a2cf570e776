package io.leglock.checker.rule;

import io.leglock.checker.fault.FaultPeriods;
import io.leglock.checker.fault.LockDeadlines;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.VenueLock;
import io.leglock.checker.result.AuditResult;
import io.leglock.checker.result.Count;
import io.leglock.checker.result.StatisticsRecorder;
import java.util.List;

/** Applies every rule to one group at a time. It is thread-safe. */
public final class GroupAuditor {
  private final int shardCount;
  private final AtomicityRules atomicity;
  private final OutcomeRules outcomes;
  private final TerminationRules termination;
  private final LeaseRules leases;
  private final QuorumRules quorum;
  private final StartedGroupRules startedGroups;
  private final CoverageRecorder coverage;
  private final CreditRecorder credit;
  private final StatisticsRecorder statistics;

  public GroupAuditor(AuditSettings settings) {
    LockDeadlines deadlines = new LockDeadlines(settings);
    shardCount = settings.shardReplicas().size();
    atomicity = new AtomicityRules(deadlines);
    outcomes = new OutcomeRules(settings);
    termination = new TerminationRules(deadlines);
    leases = new LeaseRules(settings);
    quorum = new QuorumRules(settings);
    FaultPeriods faults = new FaultPeriods(settings);
    startedGroups = new StartedGroupRules(settings, deadlines, faults);
    coverage = new CoverageRecorder(faults);
    credit = new CreditRecorder(settings.creditBounds());
    statistics = new StatisticsRecorder(settings);
  }

  /** Adds the violations and statistics of {@code records} to {@code result}. */
  public void auditGroup(GroupRecords records, AuditResult result) {
    int shard = records.findShard();
    if (shardCount > 0 && shard >= shardCount) {
      throw new IllegalArgumentException(
          "group %s has shard %d, but shardReplicas has %d entries"
              .formatted(records.key(), shard, shardCount));
    }
    Findings findings = new Findings();
    GroupRecords group = records;
    if (DiskViews.hasReplacedDisk(records)) {
      checkAllDisks(DiskViews.mergeAllDisks(records), shard, findings);
      group = DiskViews.selectCurrentDisks(records);
    }
    List<VenueLock> locks = VenueLock.listLocks(group.events());
    List<OrderLeg> legs = atomicity.checkGroup(group, locks, findings);
    outcomes.checkGroup(group, legs, findings);
    StreamRules.checkGroup(group, legs, findings);
    startedGroups.checkGroup(group, shard, legs, findings);
    for (VenueLock lock : termination.checkGroup(group, legs, locks, findings)) {
      result.addExcusedLock(lock);
    }
    result.addCount(Count.DECISION_TIMES, leases.checkGroup(group, locks, findings) ? 1 : 0);
    result.addCount(Count.REQUESTS_WITHOUT_QUORUM, quorum.checkGroup(group, shard, findings));
    if (!findings.isEmpty()) {
      result.violations().addGroup(records, findings.getDetails());
    }
    coverage.recordGroup(records, shard, legs, locks, result.coverage());
    credit.recordGroup(records, result.creditTotals());
    statistics.recordGroup(group, shard, locks, result);
  }

  private void checkAllDisks(GroupRecords group, int shard, Findings findings) {
    List<VenueLock> locks = VenueLock.listLocks(group.events());
    List<OrderLeg> legs = atomicity.checkGroup(group, locks, findings);
    outcomes.checkGroup(group, legs, findings);
    quorum.checkGroup(group, shard, findings);
    leases.checkGroup(group, locks, findings);
    // A lock that is open only on a replaced disk ended with that disk.
    termination.checkGroup(
        group, legs, locks.stream().filter(lock -> !lock.isOpen()).toList(), findings);
  }
}
