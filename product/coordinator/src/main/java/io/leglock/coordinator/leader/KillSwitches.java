package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.HaltCalls;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A leader's view of the kill switches, as of the end of its log. An "off" identifies the halt that
 * it lifts, so a delayed or retried one cannot undo a later "on". A duplicate "on" changes nothing.
 */
final class KillSwitches {
  /** An ID that is further ahead is no shard's, and would make later IDs overflow. */
  private static final long MAX_HALT_ID_GAP = 1L << 20;

  private final int shard;
  private final LaneContext lane;
  private final ShardState state;
  private final CommandLog log;
  private final ControlReplicator replicator;
  private final Int2ObjectHashMap<ActiveHalt> haltByAccount = new Int2ObjectHashMap<>();
  private final HaltCalls calls;
  private long lastHaltId;

  /** {@code haltedNs} is an upper bound on when the switch was last turned on. */
  private record ActiveHalt(long haltId, long haltedNs) {
    boolean isLiftedBy(HaltRequest request) {
      return request.action() == HaltRequest.Action.OFF_BY_ID
          ? haltId <= request.halt().haltId()
          : haltedNs < request.issuedNs();
    }
  }

  KillSwitches(ShardContext context, CommandLog log, ControlReplicator replicator) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.state = context.state();
    this.log = log;
    this.replicator = replicator;
    calls = state.getControls().copyHaltCalls();
    lastHaltId = state.getControls().getLastHaltId();
    calls.streamLiftedHalts().forEach(this::raiseLastHaltId);
    long lastHaltNs = state.getControls().timestampLastHalt(lane.getNowNs());
    for (Halt halt : state.getControls().listHalts()) {
      haltByAccount.put(halt.account(), new ActiveHalt(halt.haltId(), lastHaltNs));
    }
  }

  boolean isHalted(int account) {
    return !haltByAccount.isEmpty()
        && (haltByAccount.containsKey(ShardState.ALL_ACCOUNTS)
            || haltByAccount.containsKey(account));
  }

  /**
   * Logs any change of a switch, and replies once it is applied, and for "on" known to the venues.
   */
  void setHalted(Requester requester, HaltRequest request) {
    if (!log.hasCallbackCapacity()) {
      requester.sendError(ErrorCode.OVERLOADED, "the shard's log is full");
      return;
    }
    int account = request.halt().account();
    ActiveHalt active = haltByAccount.get(account);
    long assignedHaltId =
        switch (request.action()) {
          case ON -> addHaltOnce(request, computeNextHaltId());
          case READ -> Objects.requireNonNullElse(calls.findHaltId(request.halt()), 0L);
          default -> 0;
        };
    switch (request.action()) {
      case READ, READ_HISTORY, ON -> {}
      case ON_WITH_ID -> {
        if (!isLifted(request.halt())) {
          addHaltOnce(
              request, Math.max(request.halt().haltId(), active == null ? 0 : active.haltId()));
        }
      }
      case OFF_BY_ID, OFF_BY_TIME -> {
        if (active != null && !active.isLiftedBy(request)) {
          requester.sendError(
              ErrorCode.CONFLICT,
              "this shard's kill switch stays on, with haltId %d: it was set, or the shard's leader started, after the request was made. Other shards may be off, so turn it on or off again"
                  .formatted(active.haltId()));
          return;
        }
        haltByAccount.remove(account);
        log.append(new Command.SetHalted(account, false, 0));
        if (active != null) {
          log.append(new Command.RecordHaltChange(account, false, request.author()));
        }
        if (request.action() == HaltRequest.Action.OFF_BY_ID) {
          recordLiftedHalt(request.halt());
        }
      }
    }
    if (request.action() == HaltRequest.Action.ON
        || request.action() == HaltRequest.Action.ON_WITH_ID) {
      replicator.replicateChange(
          isStored -> sendReply(requester, request, assignedHaltId, isStored));
    } else {
      log.runAfterApply(
          () -> sendReply(requester, request, assignedHaltId, /* isConfirmed= */ true));
    }
  }

  private void sendReply(
      Requester requester, HaltRequest request, long assignedHaltId, boolean isConfirmed) {
    List<HaltChange> history =
        request.action() == HaltRequest.Action.READ_HISTORY
            ? state.getControls().getHaltHistory().listChanges()
            : List.of();
    requester.sendReply(
        new HaltReply(
            request.requestId(),
            state.getControls().listHalts(),
            history,
            assignedHaltId,
            isConfirmed));
  }

  /** No two shards assign the same ID, so the highest that a call gets is that of no other call. */
  private long computeNextHaltId() {
    return lastHaltId + 1 + Math.floorMod(shard - lastHaltId, lane.getTopology().shards().size());
  }

  /** Returns {@code haltId}, or for a duplicate the ID that its first attempt got. */
  private long addHaltOnce(HaltRequest request, long haltId) {
    Halt call = request.halt();
    Long firstHaltId = calls.findHaltId(call);
    if (firstHaltId != null) {
      return firstHaltId;
    }
    boolean wasOff = !haltByAccount.containsKey(call.account());
    addHalt(call.account(), haltId);
    if (request.action() == HaltRequest.Action.ON || wasOff) {
      log.append(new Command.RecordHaltChange(call.account(), true, request.author()));
    }
    if (call.haltId() != 0) {
      calls.addCall(call, haltId);
      // This is last, so that no prefix of the log has the call without its halt.
      log.append(new Command.RecordHaltCall(call));
    }
    return haltId;
  }

  /**
   * A lift can overtake either round of a call that it covers. A late ON_WITH_ID is then ignored,
   * and a late ON gets a higher ID, which the second round sets on every shard.
   */
  private void recordLiftedHalt(Halt halt) {
    raiseLastHaltId(halt);
    if (halt.haltId() != 0 && !Objects.equals(calls.findHaltId(halt), 0L)) {
      calls.addCall(halt, 0);
      log.append(new Command.RecordHaltCall(halt));
    }
  }

  private void raiseLastHaltId(Halt lifted) {
    if (lifted.haltId() > lastHaltId && lifted.haltId() - lastHaltId <= MAX_HALT_ID_GAP) {
      lastHaltId = lifted.haltId();
    }
  }

  /** Only a lift up to {@code lastHaltId} counts, since every later call gets a higher ID. */
  private boolean isLifted(Halt halt) {
    return calls
        .streamLiftedHalts()
        .anyMatch(
            lifted ->
                lifted.account() == halt.account()
                    && halt.haltId() <= lifted.haltId()
                    && lifted.haltId() <= lastHaltId);
  }

  private void addHalt(int account, long haltId) {
    lastHaltId = Math.max(lastHaltId, haltId);
    haltByAccount.put(account, new ActiveHalt(haltId, lane.getNowNs()));
    log.append(new Command.SetHalted(account, true, haltId));
  }
}
