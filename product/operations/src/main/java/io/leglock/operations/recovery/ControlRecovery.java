package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.Halt;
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
  private final List<Backup.Summary> backups;
  private final Set<Integer> ledgerDroppedEpochDays;

  /** {@code backups} has an element for each shard. */
  ControlRecovery(
      List<ShardClient> shards, List<Backup.Summary> backups, Set<Integer> ledgerDroppedEpochDays) {
    this.shards = shards;
    this.backups = backups;
    this.ledgerDroppedEpochDays = ledgerDroppedEpochDays;
  }

  /** Returns the dates that {@code shard} had dropped, of which no outcome is restored. */
  Set<Integer> listDroppedEpochDays(ShardClient shard) {
    Set<Integer> epochDays = new TreeSet<>(ledgerDroppedEpochDays);
    epochDays.addAll(backups.get(shard.index()).controls().listDroppedEpochDays());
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
      ShardControls controls = backups.get(shard.index()).controls();
      List<TradeDateStatus> dates = new ArrayList<>(controls.tradeDates());
      epochDays.forEach(epochDay -> dates.add(new TradeDateStatus(epochDay, State.DROPPED, 0, 0)));
      shard.applyChange(
          RecoveryChange.ofBackupControls(
              new ShardControls(controls.halts(), dates), backups.get(shard.index()).history()));
      if (!shard.readDroppedEpochDays().containsAll(epochDays)) {
        throw new ClusterException(
            "shard %d did not drop the trade dates %s: repeat the command"
                .formatted(
                    shard.index(), epochDays.stream().map(TradeDates::formatEpochDay).toList()));
      }
    }
  }

  /**
   * Lists the controls that any shard now has, so that the operator sees which ones are missing.
   */
  String describeControls(Markets markets) {
    Set<Integer> accounts = new TreeSet<>();
    Set<Integer> epochDays = new TreeSet<>();
    for (ShardClient shard : shards) {
      ShardControls controls = shard.readState().controls();
      controls.halts().stream()
          .map(Halt::account)
          .filter(account -> account >= 0)
          .forEach(accounts::add);
      controls.tradeDates().stream()
          .filter(date -> date.state() == State.CLOSED)
          .forEach(date -> epochDays.add(date.epochDay()));
    }
    return "Halted accounts: %s. Closed trade dates: %s."
        .formatted(
            accounts.stream().map(markets::formatAccount).toList(),
            epochDays.stream().map(TradeDates::formatEpochDay).toList());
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
      for (TradeDateStatus date : backups.get(shard.index()).controls().tradeDates()) {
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
