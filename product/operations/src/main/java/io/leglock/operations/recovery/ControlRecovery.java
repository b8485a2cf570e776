package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.ShardControls;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Restores the kill switches and trade dates that a backup and the ledgers have. */
public final class ControlRecovery {
  private final List<ShardClient> shards;
  private final List<ShardControls> backupControls;
  private final Set<Integer> ledgerDroppedEpochDays;

  /** {@code backupControls} has an element for each shard. */
  ControlRecovery(
      List<ShardClient> shards,
      List<ShardControls> backupControls,
      Set<Integer> ledgerDroppedEpochDays) {
    this.shards = shards;
    this.backupControls = backupControls;
    this.ledgerDroppedEpochDays = ledgerDroppedEpochDays;
  }

  /** Returns the dates that {@code shard} had dropped, of which no outcome is restored. */
  Set<Integer> listDroppedEpochDays(ShardClient shard) {
    Set<Integer> epochDays = new TreeSet<>(ledgerDroppedEpochDays);
    epochDays.addAll(backupControls.get(shard.index()).listDroppedEpochDays());
    epochDays.addAll(shard.readDroppedEpochDays());
    return epochDays;
  }

  /**
   * A rolled-back shard may have traded on a dropped date, so {@code dropReporter} first gets its
   * outcomes.
   */
  void restoreControls(Consumer<List<FinalGroup>> dropReporter) {
    List<Integer> unfinishedDrops = listUnfinishedDrops();
    for (ShardClient shard : shards) {
      Set<Integer> epochDays = listDroppedEpochDays(shard);
      epochDays.addAll(unfinishedDrops);
      epochDays.removeAll(shard.readDroppedEpochDays());
      if (!epochDays.isEmpty()) {
        shard.readOutcomes(
            groups ->
                dropReporter.accept(
                    groups.stream()
                        .filter(group -> epochDays.contains(group.group().id().epochDay()))
                        .toList()));
      }
      ShardControls controls = backupControls.get(shard.index());
      List<TradeDateStatus> dates = new ArrayList<>(controls.tradeDates());
      epochDays.forEach(epochDay -> dates.add(new TradeDateStatus(epochDay, State.DROPPED, 0, 0)));
      shard.applyChange(RecoveryChange.ofControls(new ShardControls(controls.halts(), dates)));
      if (!shard.readDroppedEpochDays().containsAll(epochDays)) {
        throw new ClusterException(
            "shard %d did not drop the trade dates %s: repeat the command"
                .formatted(
                    shard.index(), epochDays.stream().map(TradeDates::formatEpochDay).toList()));
      }
    }
  }

  /**
   * Returns the dates that some shard has dropped, and that each other has only as its backup has
   * them, closed. A date that traded again is left alone, because no export has those outcomes.
   */
  private List<Integer> listUnfinishedDrops() {
    List<Integer> epochDays =
        shards.stream()
            .flatMap(shard -> listDroppedEpochDays(shard).stream())
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    for (ShardClient shard : shards) {
      Map<Integer, Long> outcomeCounts =
          shard.readState().controls().tradeDates().stream()
              .collect(Collectors.toMap(TradeDateStatus::epochDay, TradeDateStatus::outcomeCount));
      Set<Integer> droppableEpochDays = listDroppedEpochDays(shard);
      for (TradeDateStatus date : backupControls.get(shard.index()).tradeDates()) {
        if (date.state() == State.CLOSED
            && outcomeCounts.getOrDefault(date.epochDay(), 0L) <= date.outcomeCount()) {
          droppableEpochDays.add(date.epochDay());
        }
      }
      epochDays.retainAll(droppableEpochDays);
    }
    return epochDays;
  }
}
