package io.leglock.checker.fault;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * When each process had a fault other than a closure, or was within the recovery time after one.
 */
public final class FaultPeriods {
  private record Period(long startMicros, long endMicros) {}

  private final List<List<String>> shardReplicas;
  private final Map<String, List<Period>> periodsByName = new HashMap<>();

  public FaultPeriods(AuditSettings settings) {
    shardReplicas = settings.shardReplicas();
    long toleranceMicros = settings.clockToleranceMs() * 1000L;
    for (Fault fault : settings.faults()) {
      if (fault.kind() == Fault.Kind.CLOSURE) {
        continue;
      }
      Period period =
          new Period(
              fault.startMicros() - toleranceMicros,
              settings.computeExcusedEndMicros(fault)
                  + LockDeadlines.RECOVERY_MICROS
                  + toleranceMicros);
      Stream.concat(fault.targets().stream(), fault.peers().stream())
          .forEach(
              name -> periodsByName.computeIfAbsent(name, unused -> new ArrayList<>()).add(period));
    }
  }

  /** A {@code shard} of -1 is unknown, so a fault at any replica may have affected it. */
  public boolean affectsShard(int shard, long startMicros, long endMicros) {
    return (shard < 0 || shardReplicas.isEmpty()
            ? shardReplicas
            : List.of(shardReplicas.get(shard)))
        .stream()
            .flatMap(List::stream)
            .anyMatch(name -> affectsProcess(name, startMicros, endMicros));
  }

  public boolean affectsVenue(int venue, long startMicros, long endMicros) {
    return affectsProcess(Names.formatVenue(venue), startMicros, endMicros);
  }

  private boolean affectsProcess(String name, long startMicros, long endMicros) {
    return periodsByName.getOrDefault(name, List.of()).stream()
        .anyMatch(period -> period.startMicros() <= endMicros && startMicros <= period.endMicros());
  }
}
