package io.leglock.coordinator.state;

import io.leglock.protocol.access.Role;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltOwner;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.storage.archive.ShardArchive;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What operators set in a {@link ShardState}: the kill switches and the trade dates, and what their
 * limits have refused.
 */
public final class ControlTable {
  private final ShardState state;
  private final ShardArchive archive;
  private final Map<Integer, Long> changeSequenceByEpochDay = new HashMap<>();

  final SortedMap<Integer, Halt> haltByAccount = new TreeMap<>();
  final SortedMap<Integer, HaltOwner> haltOwnerByAccount = new TreeMap<>();
  long lastHaltId;
  @Nullable Long lastHaltNs;
  HaltHistory haltHistory = new HaltHistory();
  HaltCalls haltCalls = new HaltCalls();
  ControlEntries haltEntries = new ControlEntries();
  TradeDateTable tradeDates = new TradeDateTable();
  ControlEntries closeEntries = new ControlEntries();
  RefusalTable refusals = new RefusalTable();

  /** The shard's next sequence number in the last restored snapshot. */
  long snapshotSequence;

  ControlTable(ShardState state, ShardArchive archive) {
    this.state = state;
    this.archive = archive;
  }

  void setHalted(int account, boolean halted, long haltId, Role owner) {
    if (halted && owner != Role.ADMIN) {
      haltOwnerByAccount.put(account, new HaltOwner(account, owner));
    } else {
      haltOwnerByAccount.remove(account);
    }
    haltEntries.recordChange(account, halted, state.history.getEntryNumber());
    if (halted) {
      haltByAccount.put(account, new Halt(account, haltId));
      lastHaltId = Math.max(lastHaltId, haltId);
      lastHaltNs = null;
    } else {
      haltByAccount.remove(account);
    }
  }

  /** The time as an ID is above those of the lost history, so no earlier "off" applies. */
  void restoreHalt(int account) {
    setHalted(account, true, Math.max(lastHaltId + 1, state.clock.entryTimeMs), Role.ADMIN);
  }

  void recordHaltChange(int account, boolean halted, String author) {
    haltHistory.addChange(new HaltChange(account, halted, author, state.clock.entryTimeMs));
  }

  /** The halt of {@code call} directly precedes it in the log. */
  void recordHaltCall(Halt call) {
    Halt halt = haltByAccount.get(call.account());
    haltCalls.addCall(call, halt == null ? 0 : halt.haltId());
  }

  public List<Halt> listHalts() {
    return List.copyOf(haltByAccount.values());
  }

  public List<HaltOwner> listHaltOwners() {
    return List.copyOf(haltOwnerByAccount.values());
  }

  public Role getHaltOwner(int account) {
    HaltOwner owner = haltOwnerByAccount.get(account);
    return owner == null ? Role.ADMIN : owner.role();
  }

  public HaltHistory getHaltHistory() {
    return haltHistory;
  }

  public RefusalTable getRefusals() {
    return refusals;
  }

  public HaltCalls copyHaltCalls() {
    return haltCalls.copyCalls();
  }

  public long getLastHaltId() {
    return lastHaltId;
  }

  /**
   * Returns an upper bound on when this replica last saw a kill switch turned on: the {@code nowNs}
   * of the first call since then. It is not replicated.
   */
  public long timestampLastHalt(long nowNs) {
    if (lastHaltNs == null) {
      lastHaltNs = nowNs;
    }
    return lastHaltNs;
  }

  public int getKillSwitchCount() {
    return haltByAccount.size();
  }

  void changeTradeDate(TradeDateChange change) {
    boolean hasOpenGroup =
        state.getGroups().listOpenGroups().stream()
            .anyMatch(open -> open.getId().epochDay() == change.epochDay());
    changeSequenceByEpochDay.put(change.epochDay(), state.getNextSequence());
    if (tradeDates.tryApplyChange(change, hasOpenGroup)) {
      closeEntries.recordChange(
          change.epochDay(),
          change.state() == TradeDateStatus.State.CLOSED,
          state.history.getEntryNumber());
      dropPartitions();
    }
  }

  void restoreTradeDate(TradeDateStatus date) {
    if (date.state() != TradeDateStatus.State.OPEN) {
      changeTradeDate(new TradeDateChange(date.epochDay(), TradeDateStatus.State.CLOSED, 0));
      long storedCount = computePartitionSizes().getOrDefault(date.epochDay(), 0L);
      changeTradeDate(new TradeDateChange(date.epochDay(), date.state(), storedCount));
    }
  }

  void dropPartitions() {
    for (TradeDateStatus status : tradeDates.listStatuses(List.of())) {
      if (status.state() == TradeDateStatus.State.DROPPED) {
        archive.dropPartition(status.epochDay());
        state.getCompletedGroups().dropTradeDate(status.epochDay());
      }
    }
  }

  SortedMap<Integer, Long> computePartitionSizes() {
    return tradeDates.computePartitionSizes(state.getOutcomeCount());
  }

  public TradeDateStatus.State getTradeDateState(int epochDay) {
    return tradeDates.getState(epochDay);
  }

  /**
   * Returns an upper bound on the next sequence number at the last change of {@code epochDay}. No
   * snapshot stores it, so a restored snapshot counts as a change of every date.
   */
  public long getTradeDateChangeSequence(int epochDay) {
    return Math.max(snapshotSequence, changeSequenceByEpochDay.getOrDefault(epochDay, 0L));
  }

  public List<TradeDateStatus> listTradeDates() {
    return tradeDates.listStatuses(state.getGroups().listOpenGroups());
  }

  /**
   * Lifts each account's halt and each close that a backup's history had set, and has lifted since.
   * One that was set after the backup, or after a rollback, is in no entry of that history.
   */
  void liftControls(ShardControls backupControls, HistoryPath backupHistory) {
    long sharedCount = state.history.getPath().countSharedEntries(backupHistory);
    if (sharedCount == 0) {
      return;
    }
    Set<Integer> accounts = new TreeSet<>(haltByAccount.keySet());
    backupControls.halts().forEach(halt -> accounts.remove(halt.account()));
    accounts.removeIf(
        account ->
            account == ShardState.ALL_ACCOUNTS || !haltEntries.isShared(account, sharedCount));
    accounts.forEach(account -> setHalted(account, false, 0, Role.ADMIN));
    Set<Integer> epochDays =
        new TreeSet<>(new ShardControls(List.of(), listTradeDates()).listClosedEpochDays());
    epochDays.removeAll(backupControls.listClosedEpochDays());
    epochDays.removeAll(backupControls.listDroppedEpochDays());
    epochDays.removeIf(epochDay -> !closeEntries.isShared(epochDay, sharedCount));
    epochDays.forEach(
        epochDay -> changeTradeDate(new TradeDateChange(epochDay, TradeDateStatus.State.OPEN, 0)));
  }
}
