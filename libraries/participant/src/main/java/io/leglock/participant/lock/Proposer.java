package io.leglock.participant.lock;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.protocol.paxos.WheelQuorum;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs ballots for one IN_DOUBT lock until it is final. A timeout retransmits the current phase,
 * and only a higher ballot makes it start another, so slow replies still count.
 *
 * <pre>
 * restored    -> waiting              the shard has sent the first replay page
 * waiting     -> ballot | backing off
 * ballot      -> backing off          a higher ballot exists
 * backing off -> probing
 * probing     -> ballot               a quorum has answered each round
 * probing     -> backing off          this venue has promised or accepted a newer ballot
 * </pre>
 *
 * <p>A probe is a PREPARE of ballot 0, which changes no promise. Like Raft's pre-vote, it keeps a
 * venue that cannot reach a quorum from preempting one that can.
 */
final class Proposer {
  private final VenueContext context;
  private final Lock lock;
  private final List<Integer> venues;
  private final BallotSchedule schedule;
  private int inquiryTerm;
  private Ballot highestBallot = Ballot.ZERO;
  private Ballot observedAcceptedBallot = Ballot.ZERO;
  private @Nullable Proposal activeProposal;
  private @Nullable WheelQuorum probeQuorum;
  private int attemptCount;
  private int answeredProbeCount;
  private boolean awaitingReplay;
  private boolean inquiryRepeated;

  Proposer(VenueContext context, Lock lock, long nowNs) {
    this.context = context;
    this.lock = lock;
    this.inquiryTerm = lock.shard.link.getTerm();
    this.awaitingReplay = !lock.shard.replay.hasFirstPage();
    this.venues = context.lockTable().decodeTerms(lock).venues();
    this.schedule =
        new BallotSchedule(
            venues.indexOf(context.venue()),
            context.syncDelay().getDelayNs(),
            context.random(),
            nowNs);
  }

  void poll(long nowNs, boolean wasPaused) {
    observeBallot(lock.acceptor.promised(), nowNs);
    observeAcceptedBallot(nowNs);
    if (awaitingReplay) {
      pollAwaitingReplay(nowNs);
      return;
    }
    repeatInquiryToNewLeader(nowNs);
    schedule.onShardOutage(lock.shard.link.getOutageNs(nowNs), nowNs);
    if (wasPaused) {
      schedule.onPause(nowNs);
    }
    if (schedule.takeOutcomeQuery(nowNs)) {
      // A node with an outcome answers a probe with it.
      broadcast(createProbe(), /* isRetransmission= */ true);
    }
    if (!schedule.isDue(nowNs)
        || (activeProposal == null && schedule.canDeferBallot(nowNs) && isAnyPeerBacklogged())) {
      return;
    }
    schedule.onAttempt(nowNs);
    attemptCount++;
    if (venues.size() == 1) {
      context.witnessLink().requestOutcome(lock, /* isRetry= */ attemptCount > 1);
    } else if (highestBallot.equals(Ballot.ZERO)) {
      startBallot(nowNs);
    } else if (activeProposal == null) {
      sendProbe();
    } else {
      context.metrics().countEvent("ballot_retransmitted");
      broadcast(
          activeProposal.createRequest(lock.shard.index, lock.sequence),
          /* isRetransmission= */ true);
    }
  }

  void onBallotReply(Address sender, BallotReply reply, long nowNs) {
    if (probeQuorum != null) {
      onProbeReply(probeQuorum, sender, reply, nowNs);
      return;
    }
    observeBallot(reply.acceptor().promised(), nowNs);
    Proposal proposal = activeProposal;
    if (proposal != null) {
      proposal.addReply(sender, reply.acceptor(), reply.restarted());
      if (proposal.hasQuorum()) {
        completePhase(proposal, nowNs);
      }
    }
  }

  /**
   * The peers that promised this venue's ballot are backing off, and wait for its report. A sole
   * peer needs none: the outcome came from it, or from the shard, which tells it too. A backlogged
   * peer asks instead, so that its answers do not queue behind reports it may not need.
   */
  void onOutcomeAdopted(Verdict verdict) {
    if (activeProposal != null && venues.size() > 2) {
      sendToPeers(lock.shard.createResolved(lock.sequence, verdict), /* skipIfBacklogged= */ true);
    }
  }

  /**
   * Every quorum of a restored lock includes the shard. Until that answers, ballots would only
   * preempt each other and load its replicas while they start. A peer may know the outcome, though.
   */
  private void pollAwaitingReplay(long nowNs) {
    schedule.postponeForInquiry(nowNs);
    if (lock.shard.replay.hasFirstPage()) {
      awaitingReplay = false;
      inquiryTerm = lock.shard.link.getTerm();
      sendToShard(lock.createInquiry());
    } else if (schedule.takePeerQuery(nowNs)) {
      sendToPeers(createProbe(), /* skipIfBacklogged= */ true);
    }
  }

  private void sendProbe() {
    context.metrics().countEvent("quorum_probed");
    boolean isRetransmission = probeQuorum != null;
    if (!isRetransmission) {
      probeQuorum = new WheelQuorum(venues);
      probeQuorum.addAcceptor(Address.ofVenue(context.venue()), lock.precedesRestart());
    }
    broadcast(createProbe(), isRetransmission);
  }

  private Prepare createProbe() {
    return new Prepare(lock.shard.index, lock.sequence, Ballot.ZERO);
  }

  private void onProbeReply(WheelQuorum quorum, Address sender, BallotReply reply, long nowNs) {
    if (reply.acceptor().promised().compareTo(highestBallot) > 0) {
      highestBallot = reply.acceptor().promised();
    }
    if (quorum.addAcceptor(sender, reply.restarted()) && quorum.isReached()) {
      probeQuorum = null;
      schedule.onAttempt(nowNs);
      if (++answeredProbeCount < schedule.getProbeRoundCount()) {
        sendProbe();
      } else {
        startBallot(nowNs);
      }
    }
  }

  /**
   * A new leader never saw the inquiry, and its answer costs far less than a ballot. This applies
   * once, so a series of elections cannot delay the ballot further; see journal/failover.md.
   */
  private void repeatInquiryToNewLeader(long nowNs) {
    if (attemptCount == 0 && !inquiryRepeated && lock.shard.link.getTerm() > inquiryTerm) {
      inquiryRepeated = true;
      schedule.postponeForInquiry(nowNs);
      sendToShard(lock.createInquiry());
    }
  }

  private boolean isAnyPeerBacklogged() {
    for (int venue : venues) {
      if (context.peerPacer().isBacklogged(Address.ofVenue(venue))) {
        return true;
      }
    }
    return false;
  }

  private void observeBallot(Ballot ballot, long nowNs) {
    if (ballot.compareTo(highestBallot) > 0) {
      if (activeProposal != null) {
        context.metrics().countEvent("ballot_preempted");
        schedule.onPreempted();
      }
      highestBallot = ballot;
      backOff(nowNs);
    }
  }

  /** A ballot that this venue has accepted is one round trip from its outcome. */
  private void observeAcceptedBallot(long nowNs) {
    Ballot ballot = lock.acceptor.acceptedBallot();
    if (activeProposal == null && !ballot.equals(observedAcceptedBallot)) {
      backOff(nowNs);
    }
    observedAcceptedBallot = ballot;
  }

  private void backOff(long nowNs) {
    activeProposal = null;
    probeQuorum = null;
    answeredProbeCount = 0;
    schedule.onPeerPhase(nowNs);
  }

  private void startBallot(long nowNs) {
    context.metrics().countEvent("ballot_started");
    int round = Math.max(highestBallot.round(), lock.acceptor.promised().round()) + 1;
    highestBallot = new Ballot(round, context.venue(), context.incarnation());
    activeProposal = new Proposal(highestBallot, venues);
    startPhase(activeProposal, nowNs);
  }

  private void startPhase(Proposal proposal, long nowNs) {
    context.lockTable().updateAcceptor(lock, proposal.applyTo(lock.acceptor));
    proposal.addReply(Address.ofVenue(context.venue()), lock.acceptor, lock.precedesRestart());
    if (proposal.hasQuorum()) {
      completePhase(proposal, nowNs);
    } else {
      broadcast(
          proposal.createRequest(lock.shard.index, lock.sequence), /* isRetransmission= */ false);
    }
  }

  private void completePhase(Proposal proposal, long nowNs) {
    if (!proposal.isAccepting()) {
      proposal.startAcceptPhase();
      schedule.onAttempt(nowNs);
      startPhase(proposal, nowNs);
      return;
    }
    Verdict verdict = proposal.getValue();
    context
        .metrics()
        .countEvent(verdict == Verdict.COMMIT ? "ballot_chose_commit" : "ballot_chose_abort");
    context.lockTable().finishLock(lock, verdict, nowNs);
    broadcast(lock.shard.createResolved(lock.sequence, verdict), /* isRetransmission= */ false);
  }

  /** A retransmission skips a backlogged peer, whose queue may still hold the original. */
  private void broadcast(GroupMessage message, boolean isRetransmission) {
    sendToShard(message);
    sendToPeers(message, /* skipIfBacklogged= */ isRetransmission);
  }

  private void sendToPeers(GroupMessage message, boolean skipIfBacklogged) {
    for (int venue : venues) {
      Address peer = Address.ofVenue(venue);
      if (venue != context.venue()
          && !(skipIfBacklogged && context.peerPacer().isBacklogged(peer))) {
        context.outbox().send(peer, message);
      }
    }
  }

  private void sendToShard(GroupMessage message) {
    lock.shard.link.send(message, /* isRetry= */ attemptCount > 1);
  }
}
