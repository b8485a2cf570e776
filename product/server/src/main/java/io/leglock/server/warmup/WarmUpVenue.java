package io.leglock.server.warmup;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.SessionMessageView;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.paxos.Ballot;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Answers a shard as a venue does, with no books or ledger for the JIT compiler to spend time on.
 */
final class WarmUpVenue implements Actor {
  private static final int SESSION_COUNT = 8;
  private static final int WINDOW_LIMIT = 500;

  /** A no vote, an inquiry and a ballot each replace one normal reply in this many. */
  private static final int REQUESTS_PER_FAILURE = 100;

  private final int venue;
  private final List<Address> replicas;
  private final Network network;
  private final Random random;
  private long epoch;

  WarmUpVenue(int venue, List<Address> replicas, Network network, Random random) {
    this.venue = venue;
    this.replicas = replicas;
    this.network = network;
    this.random = random;
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    if (message instanceof Logon logon) {
      epoch = Math.max(epoch, logon.epoch());
      network.send(
          sender,
          new LogonReply(
              logon.shard(),
              logon.term(),
              logon.sentNs(),
              true,
              SESSION_COUNT,
              WINDOW_LIMIT,
              0,
              ShardProgress.NONE));
    } else if (message instanceof SessionMessageView envelope) {
      GroupMessage reply = createReply(envelope.body());
      boolean isRelayed = reply instanceof Prepare;
      network.send(isRelayed ? replicas.get(random.nextInt(replicas.size())) : sender, reply);
    }
  }

  private GroupMessage createReply(GroupMessage request) {
    int shard = request.shard();
    long sequence = request.sequence();
    int draw = random.nextInt(REQUESTS_PER_FAILURE);
    if (request instanceof ReserveView reserve) {
      return switch (draw) {
        case 0 -> new Inquiry(shard, sequence);
        case 1 -> createNoVote(reserve);
        default -> createYesVote(reserve);
      };
    }
    if (request.getType() == MessageType.CONFIRM && draw == 0) {
      return new Prepare(shard, sequence, new Ballot(1, venue, 0));
    }
    if (request instanceof BallotReply && draw % 2 == 0) {
      return new Accept(shard, sequence, new Ballot(1, venue, 0), Verdict.COMMIT);
    }
    boolean isAborted = request.getType() == MessageType.RELEASE || request instanceof Forgotten;
    return new Resolved(shard, sequence, isAborted ? Verdict.ABORT : Verdict.COMMIT, epoch);
  }

  private Vote createNoVote(ReserveView reserve) {
    int legIndex = reserve.getOrder().legs().get(0).index();
    return new Vote(
        reserve.shard(),
        reserve.sequence(),
        new AbortReason(AbortCode.LIQUIDITY_LOCKED, legIndex, venue),
        List.of());
  }

  private static Vote createYesVote(ReserveView reserve) {
    List<Fill> fills = new ArrayList<>();
    for (IndexedLeg leg : reserve.getOrder().legs()) {
      fills.add(new Fill(leg.index(), leg.leg().quantity(), leg.leg().limitTicks()));
    }
    return new Vote(
        reserve.shard(),
        reserve.sequence(),
        null,
        fills,
        /* inputDelayMs= */ 0,
        reserve.getEarliestArrivalNs(),
        LeaseTerms.CLUSTER_TTL);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    return NO_DEADLINE;
  }
}
