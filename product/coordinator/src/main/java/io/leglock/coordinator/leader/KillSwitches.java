package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A leader's view of the kill switches, as of the end of its log. It orders an "off" by when it was
 * issued, not by when it arrives, so a delayed or retried one cannot undo a later "on".
 */
final class KillSwitches {
  private final LaneContext lane;
  private final CommandLog log;

  /** For each switch that is on, an upper bound on when it was last turned on. */
  private final Int2ObjectHashMap<Long> haltedNsByAccount = new Int2ObjectHashMap<>();

  KillSwitches(ShardContext context, CommandLog log) {
    this.lane = context.lane();
    this.log = log;
    Long lastHaltNs = context.state().timestampLastHalt(lane.getNowNs());
    context
        .state()
        .listHaltedAccounts()
        .forEach(account -> haltedNsByAccount.put(account, lastHaltNs));
  }

  boolean isHalted(int account) {
    return haltedNsByAccount.containsKey(ShardState.ALL_ACCOUNTS)
        || haltedNsByAccount.containsKey(account);
  }

  /** Logs a change of a switch, and replies once it is applied. */
  void setHalted(Requester requester, HaltRequest request) {
    if (!log.hasCallbackCapacity()) {
      requester.sendError(ErrorCode.OVERLOADED, "the shard's log is full");
      return;
    }
    Long haltedNs = haltedNsByAccount.get(request.account());
    if (request.halted()) {
      haltedNsByAccount.put(request.account(), Long.valueOf(lane.getNowNs()));
    } else if (haltedNs == null || haltedNs < request.issuedNs()) {
      haltedNsByAccount.remove(request.account());
    } else {
      requester.sendError(
          ErrorCode.CONFLICT,
          "the kill switch stays on: since this request was issued, the switch was turned on or the shard's leader restarted");
      return;
    }
    log.append(new Command.SetHalted(request.account(), request.halted()));
    log.runAfterApply(() -> requester.sendReply(new HaltReply(request.requestId())));
  }
}
