package io.leglock.checker;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.GroupScanner;
import io.leglock.checker.partition.PartitionStore;
import io.leglock.checker.partition.Partitioner;
import io.leglock.checker.partition.Resources;
import io.leglock.checker.partition.Workers;
import io.leglock.checker.result.AuditResult;
import io.leglock.checker.rule.GroupAuditor;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/** Audits ledgers and client histories against P1 to P5, in bounded memory and disk. */
public final class Checker {
  private Checker() {}

  /** Audits every group in {@code inputs}. List the largest input first. */
  public static AuditResult audit(
      List<AuditInput> inputs, AuditSettings settings, Resources resources) throws IOException {
    return audit(inputs, key -> true, settings, resources);
  }

  /** Audits only the groups that {@code isAudited} accepts. */
  public static AuditResult audit(
      List<AuditInput> inputs,
      Predicate<GroupKey> isAudited,
      AuditSettings settings,
      Resources resources)
      throws IOException {
    AuditResult result = AuditResult.createEmpty(settings);
    for (int nextPartition = 0; nextPartition < PartitionStore.PARTITION_COUNT; ) {
      try (PartitionStore store = new PartitionStore(resources, nextPartition)) {
        Partitioner.partitionAll(inputs, () -> Partitioner.forStore(store));
        result.merge(auditStore(store, isAudited, settings, resources));
        nextPartition = store.getEndPartition();
      }
    }
    return result.finishAudit();
  }

  /** Audits the complete partitions of {@code store}, as many at once as fit in memory. */
  public static AuditResult auditStore(
      PartitionStore store, AuditSettings settings, Resources resources) throws IOException {
    return auditStore(store, key -> true, settings, resources);
  }

  private static AuditResult auditStore(
      PartitionStore store,
      Predicate<GroupKey> isAudited,
      AuditSettings settings,
      Resources resources)
      throws IOException {
    GroupAuditor auditor = new GroupAuditor(settings);
    AuditResult result = AuditResult.createEmpty(settings);
    Map<Integer, AuditResult> forks = new ConcurrentHashMap<>();
    int memoryBytes = (int) Math.min(Integer.MAX_VALUE, Math.max(1, resources.maxMemoryBytes()));
    Semaphore memory = new Semaphore(memoryBytes);
    Workers.runTasks(
        store.getEndPartition() - store.getFirstPartition(),
        (worker, index) -> {
          int partition = store.getFirstPartition() + index;
          int permitCount = Math.min(memoryBytes, store.getPartitionBytes(partition));
          if (permitCount == 0) {
            return;
          }
          AuditResult fork = forks.computeIfAbsent(worker, unused -> result.createFork(settings));
          memory.acquire(permitCount);
          try {
            GroupScanner.scanGroups(
                store.readPartition(partition),
                group -> {
                  if (isAudited.test(group.key())) {
                    auditor.auditGroup(group, fork);
                  }
                },
                fork.coverage()::addDeclaredSize);
          } finally {
            memory.release(permitCount);
          }
        });
    forks.values().forEach(result::mergeFork);
    return result;
  }
}
