package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.ControlTable;
import io.leglock.coordinator.state.HaltCalls;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of the kill switches, as of the end of its log. An "off" identifies the halt that
 * it lifts, so a delayed or retried one cannot undo a later "on". A duplicate "on" changes nothing.
 * A halt belongs to the highest role that set it, and no lower role lifts it.
 */
final class KillSwitches {
  /** An ID that is further ahead is no shard's, and would make later IDs overflow. */
  private static final long MAX_HALT_ID_GAP = 1L << 20;

  /**
   * A trader's halt ID is at most the Unix time in ms times this. That is above each ID that a
   * recovery assigns, and grows faster than a trader's requests can raise the IDs.
   */
  private static final long TRADER_HALT_IDS_PER_MS = 1_024;

  /** No client sets this bit of a call ID, so a trader's call is never taken for another role's. */
  private static final long TRADER_CALL_BIT = 1L << 61;

  /** For each token of a trader or a reader, so that none can delay a halt by risk. */
  private static final int MAX_REQUESTS_PER_SECOND = 200;

  private final int shard;
  private final LaneContext lane;
  private final ShardState state;
  private final CommandLog log;
  private final ControlReplicator replicator;
  private final Int2ObjectHashMap<ActiveHalt> haltByAccount = new Int2ObjectHashMap<>();
  private final HaltCalls calls;
  private final TokenRateLimit rateLimit =
      new TokenRateLimit("kill switch requests", MAX_REQUESTS_PER_SECOND);
  private long lastHaltId;

  /** {@code haltedNs} is an upper bound on when the switch was last turned on. */
  private record ActiveHalt(long haltId, long haltedNs, Role owner) {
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
      haltByAccount.put(
          halt.account(),
          new ActiveHalt(
              halt.haltId(), lastHaltNs, state.getControls().getHaltOwner(halt.account())));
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
  void setHalted(Requester requester, Grant grant, HaltRequest request) {
    Refusal refusal = findRefusal(grant, request);
    if (refusal != null) {
      requester.sendError(refusal.code(), refusal.detail());
      return;
    }
    int account = request.halt().account();
    ActiveHalt active = haltByAccount.get(account);
    Halt call =
        grant.role() == Role.TRADER && request.halt().haltId() > TRADER_CALL_BIT
            ? new Halt(account, request.halt().haltId() | TRADER_CALL_BIT)
            : request.halt();
    long assignedHaltId =
        switch (request.action()) {
          case ON -> addHaltOnce(request, call, computeNextHaltId(), grant.role());
          case READ ->
              grant.mayReadHalt(account)
                  ? Objects.requireNonNullElse(calls.findHaltId(call), 0L)
                  : 0;
          default -> 0;
        };
    switch (request.action()) {
      case READ, READ_HISTORY, ON -> {}
      case ON_WITH_ID -> {
        if (!isLifted(request.halt())) {
          addHaltOnce(
              request,
              call,
              Math.max(call.haltId(), active == null ? 0 : active.haltId()),
              grant.role());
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
          isStored -> sendReply(requester, grant, request, assignedHaltId, isStored));
    } else {
      log.runAfterApply(
          () -> sendReply(requester, grant, request, assignedHaltId, /* isConfirmed= */ true));
    }
  }

  private @Nullable Refusal findRefusal(Grant grant, HaltRequest request) {
    Refusal excess =
        grant.role().isRateLimited() ? rateLimit.countRequest(grant, lane.getNowNs()) : null;
    if (excess != null) {
      return excess;
    }
    if (!log.hasCallbackCapacity()) {
      return new Refusal(ErrorCode.OVERLOADED, "the shard's log is full");
    }
    HaltRequest.Action action = request.action();
    ActiveHalt active = haltByAccount.get(request.halt().account());
    if ((action == HaltRequest.Action.OFF_BY_ID || action == HaltRequest.Action.OFF_BY_TIME)
        && active != null
        && !grant.role().mayLiftHalt(active.owner())) {
      return new Refusal(
          ErrorCode.FORBIDDEN,
          grant.describeRole("lift a halt that the role " + active.owner().formatName() + " set"));
    }
    long haltId = request.halt().haltId();
    long maxHaltId =
        Math.max(
            lane.getUnixTimeMs() * TRADER_HALT_IDS_PER_MS,
            lastHaltId + lane.getTopology().shards().size());
    return grant.role() == Role.TRADER
            && action != HaltRequest.Action.ON
            && !action.isRead()
            && haltId > maxHaltId
        ? new Refusal(ErrorCode.INVALID, "haltId " + haltId + " is outside 0 to " + maxHaltId)
        : null;
  }

  private void sendReply(
      Requester requester,
      Grant grant,
      HaltRequest request,
      long assignedHaltId,
      boolean isConfirmed) {
    ControlTable controls = state.getControls();
    List<HaltChange> history =
        request.action() == HaltRequest.Action.READ_HISTORY
            ? controls.getHaltHistory().listChanges()
            : List.of();
    requester.sendReply(
        new HaltReply(
            request.requestId(),
            controls.listHalts().stream()
                .filter(halt -> grant.mayReadHalt(halt.account()))
                .toList(),
            history.stream().filter(change -> grant.mayReadHalt(change.account())).toList(),
            assignedHaltId,
            isConfirmed,
            controls.listHaltOwners().stream()
                .filter(owner -> grant.mayReadHalt(owner.account()))
                .toList()));
  }

  /** No two shards assign the same ID, so the highest that a call gets is that of no other call. */
  private long computeNextHaltId() {
    return lastHaltId + 1 + Math.floorMod(shard - lastHaltId, lane.getTopology().shards().size());
  }

  /** Returns {@code haltId}, or for a duplicate the ID that its first attempt got. */
  private long addHaltOnce(HaltRequest request, Halt call, long haltId, Role role) {
    Long firstHaltId = calls.findHaltId(call);
    if (firstHaltId != null) {
      return firstHaltId;
    }
    boolean wasOff = !haltByAccount.containsKey(call.account());
    addHalt(call.account(), haltId, role);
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

  private void addHalt(int account, long haltId, Role role) {
    ActiveHalt active = haltByAccount.get(account);
    Role owner = active == null || role.mayLiftHalt(active.owner()) ? role : active.owner();
    lastHaltId = Math.max(lastHaltId, haltId);
    haltByAccount.put(account, new ActiveHalt(haltId, lane.getNowNs(), owner));
    log.append(new Command.SetHalted(account, true, haltId, owner));
  }
}
