package io.leglock.simulation.invariant;

import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.simulation.runtime.MessageObserver;
import io.leglock.simulation.runtime.Violation.Invariant;
import java.util.HashMap;
import java.util.Map;

/** Checks that each message is justified at the moment that it is sent. */
public final class MessageInvariants implements MessageObserver {
  /** A run sends about 10,000 messages. */
  private static final int MAX_MESSAGE_COUNT = 300_000;

  private final History history;
  private final LeaseInvariants leases;
  private final Map<LeaderNotice, Address> leadersByTerm = new HashMap<>();
  private int messageCount;

  public MessageInvariants(History history, LeaseInvariants leases) {
    this.history = history;
    this.leases = leases;
  }

  /** Permits new leaders in past terms, which replicas that all lost their votes cannot avoid. */
  public void forgetLeaders() {
    leadersByTerm.clear();
  }

  @Override
  public void onSend(Address sender, Message body, long localNs) {
    if (++messageCount > MAX_MESSAGE_COUNT) {
      history.reportViolation(
          Invariant.NO_MESSAGE_STORM,
          sender + " sent " + body.getType() + " as message " + messageCount);
    }
    if (body instanceof Reserve reserve) {
      onReserve(sender, reserve);
    } else if (body instanceof Confirm confirm) {
      GroupHistory group = history.getGroup(confirm);
      group.isConfirmSent = true;
      leases.onConfirm(group);
    } else if (body instanceof LeaderNotice notice) {
      Address leader = leadersByTerm.computeIfAbsent(notice, unused -> sender);
      if (!leader.equals(sender)) {
        history.reportViolation(
            Invariant.SINGLE_LEADER, leader + " and " + sender + " both sent " + notice);
      }
    } else if (sender.role() == Address.Role.VENUE) {
      onVenueMessage(sender.index(), body);
    }
  }

  @Override
  public void onDelivery(Address origin, Address receiver, Message body, long localNs) {
    if (body instanceof Vote vote && vote.refusal() == null) {
      GroupHistory group = history.getGroup(vote);
      if (receiver.equals(group.reservingLeader)) {
        leases.onYesVoteDelivered(group, origin.index());
      }
    }
  }

  private void onReserve(Address sender, Reserve reserve) {
    GroupHistory group = history.getGroup(reserve.order().id());
    history.bindKey(group, reserve.shard(), reserve.sequence());
    if (group.reservingLeader == null) {
      group.reservingLeader = sender;
    }
  }

  private void onVenueMessage(int venue, Message body) {
    if (body instanceof Vote vote && vote.refusal() == null) {
      GroupHistory group = history.getGroup(vote);
      history.checkGroup(
          group.reservedFills.containsKey(venue),
          Invariant.DURABLE_THEN_SEND,
          group,
          "a yes vote precedes its sync");
    } else if (body instanceof Resolved resolved && resolved.verdict() == Verdict.COMMIT) {
      GroupHistory group = history.getGroup(resolved);
      history.checkGroup(
          group.ledgerStates.get(venue) == LockEvent.EXECUTED,
          Invariant.DURABLE_THEN_SEND,
          group,
          "a venue acknowledged an execution that its ledger lacks");
    } else if (body instanceof Resolved abort) {
      history.getAbortAnnouncers(abort.shard(), abort.sequence()).add(venue);
    }
  }
}
