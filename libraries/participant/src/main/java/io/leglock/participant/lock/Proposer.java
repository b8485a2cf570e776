package io.leglock.participant.lock;

import io.leglock.participant.link.PeerSession;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.protocol.paxos.WheelQuorum;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayList;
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
  /** Two venues sync in a phase, and each may first wait for the sync in progress. */
  private static final int SYNCS_PER_PHASE = 4;

  private static final long PHASE_MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final VenueContext context;
  private final Lock lock;
  private final List<Integer> venues;
  private final BallotSchedule schedule;
  private int inquiryTerm;
  private Ballot highestBallot = Ballot.ZERO;
  private Ballot observedAcceptedBallot = Ballot.ZERO;
  private @Nullable Proposal activeProposal;
  private @Nullable WheelQuorum probeQuorum;
  private long promisePosition;
  private int attemptCount;
  private int answeredProbeCount;
  private boolean awaitingReplay;
  private boolean inquiryRepeated;
  private boolean hasShardReplied;

  Proposer(VenueContext context, Lock lock, long nowNs) {
    this.context = context;
    this.lock = lock;
    this.inquiryTerm = lock.shard.link.getTerm();
    this.awaitingReplay = !lock.shard.replay.hasFirstPage();
    this.venues = new IntArrayList(lock.venues, lock.venues.length, /* nullValue= */ -1);
    this.schedule =
        new BallotSchedule(
            venues.indexOf(context.venue()),
            context.syncDelay().getDelayNs(),
            context.ballotBudget().exceedsWindow(lock.venues),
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
      broadcast(createProbe(), /* isRetransmission= */ true, nowNs);
    }
    if (!schedule.isDue(nowNs) || (activeProposal == null && deferBallot(nowNs))) {
      return;
    }
    schedule.onAttempt(nowNs);
    attemptCount++;
    if (venues.size() == 1) {
      context.witnessLink().requestOutcome(lock, /* isRetry= */ attemptCount > 1, nowNs);
    } else if (highestBallot.equals(Ballot.ZERO)) {
      startBallot(nowNs);
    } else if (activeProposal == null) {
      sendProbe(nowNs);
    } else {
      context.metrics().countEvent("ballot_retransmitted");
      retransmit(activeProposal.createRequest(lock), activeProposal.hasShardReply(), nowNs);
    }
  }

  /** Returns whether another venue's ballot may be on its way, which a new one would preempt. */
  private boolean deferBallot(long nowNs) {
    if (schedule.canDeferBallot(nowNs) && isAnyPeerBacklogged(nowNs)) {
      return true;
    }
    if (highestBallot.round() > 0 && highestBallot.venue() != context.venue()) {
      long phaseNs =
          context.peerPacer().getSession(highestBallot.venue()).getRoundTripNs(nowNs)
              + SYNCS_PER_PHASE * context.syncDelay().getDelayNs();
      if (schedule.isPeerPhaseRunning(phaseNs + PHASE_MARGIN_NS, nowNs)) {
        return true;
      }
    }
    // A ballot with the shard needs no peer session, so it does not wait for one.
    if (hasShardReplied || !isRivalBallotQueued(nowNs)) {
      return false;
    }
    if (schedule.takeDeferralQuery(nowNs)) {
      lock.shard.link.send(createProbe(), /* isRetry= */ true);
      sendToPeers(createProbe(), /* skipIfBacklogged= */ true, nowNs);
    }
    return true;
  }

  private boolean isRivalBallotQueued(long nowNs) {
    List<Integer> rivals =
        highestBallot.round() > 0
            ? List.of(highestBallot.venue())
            : venues.subList(0, venues.indexOf(context.venue()));
    return rivals.stream().anyMatch(rival -> hasPeerBacklog(rival, nowNs));
  }

  private boolean hasPeerBacklog(int peer, long nowNs) {
    return context
        .peerPacer()
        .getSession(peer)
        .hasPeerBacklogSince(schedule.getAwaitedQueueTimeNs(), nowNs);
  }

  void onBallotReply(Address sender, BallotReply reply, long nowNs) {
    hasShardReplied |= sender.role() == Address.Role.COORDINATOR;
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
  void onOutcomeAdopted(Verdict verdict, long nowNs) {
    if (activeProposal == null) {
      return;
    }
    Resolved resolved = lock.shard.createResolved(lock.sequence, verdict);
    if (venues.size() > 2) {
      sendToPeers(resolved, /* skipIfBacklogged= */ true, nowNs);
    } else if (activeProposal.isAccepting()) {
      // The sole peer may have completed the quorum, and it tells only this venue.
      sendToShard(resolved);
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
      sendToPeers(createProbe(), /* skipIfBacklogged= */ true, nowNs);
    }
  }

  private void sendProbe(long nowNs) {
    context.metrics().countEvent("quorum_probed");
    if (probeQuorum != null) {
      retransmit(createProbe(), probeQuorum.hasShard(), nowNs);
      return;
    }
    probeQuorum = new WheelQuorum(venues);
    probeQuorum.addAcceptor(Address.ofVenue(context.venue()), lock.precedesRestart());
    broadcast(createProbe(), /* isRetransmission= */ false, nowNs);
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
        sendProbe(nowNs);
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

  private boolean isAnyPeerBacklogged(long nowNs) {
    for (int venue : venues) {
      if (context.peerPacer().getSession(venue).isBacklogged(nowNs)) {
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
    if (!proposal.isAccepting()) {
      promisePosition = context.outbox().getLedgerPosition();
    }
    proposal.addReply(Address.ofVenue(context.venue()), lock.acceptor, lock.precedesRestart());
    if (proposal.hasQuorum()) {
      completePhase(proposal, nowNs);
    } else {
      broadcast(proposal.createRequest(lock), /* isRetransmission= */ false, nowNs);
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
    broadcast(
        lock.shard.createResolved(lock.sequence, verdict), /* isRetransmission= */ false, nowNs);
  }

  /** Each answer of the shard uses session budget, for as long as a dead peer blocks the lock. */
  private void retransmit(GroupMessage request, boolean hasShardReply, long nowNs) {
    if (!hasShardReply) {
      broadcast(request, /* isRetransmission= */ true, nowNs);
      return;
    }
    if (schedule.takeShardQuery(nowNs)) {
      sendToShard(request);
    }
    sendToPeers(request, /* skipIfBacklogged= */ true, nowNs);
  }

  /** A retransmission skips a backlogged session, which may hold the original or its answer. */
  private void broadcast(GroupMessage message, boolean isRetransmission, long nowNs) {
    sendToShard(message);
    schedule.postponeShardQuery(nowNs);
    sendToPeers(message, /* skipIfBacklogged= */ isRetransmission, nowNs);
  }

  private void sendToPeers(GroupMessage message, boolean skipIfBacklogged, long nowNs) {
    for (int venue : venues) {
      Address peer = Address.ofVenue(venue);
      if (venue == context.venue() || (skipIfBacklogged && !hasRoomFor(message, venue, nowNs))) {
        continue;
      }
      if (canPrecedeSync(message)) {
        context.peerPacer().enqueue(peer, message, nowNs);
      } else {
        context.outbox().send(peer, message);
      }
    }
  }

  /**
   * PREPARE states nothing. ACCEPT relies on this venue's promise, and may state its acceptance.
   */
  private boolean canPrecedeSync(GroupMessage message) {
    return message instanceof Prepare
        || (message instanceof Accept accept
            && !accept.hasOwnerAccepted()
            && context.outbox().isDurable(promisePosition));
  }

  private boolean hasRoomFor(GroupMessage message, int peer, long nowNs) {
    PeerSession session = context.peerPacer().getSession(peer);
    return message instanceof Resolved
        ? !session.isBacklogged(nowNs)
        : !hasPeerBacklog(peer, nowNs) && session.admitRetransmission(nowNs);
  }

  private void sendToShard(GroupMessage message) {
    lock.shard.link.send(message, /* isRetry= */ attemptCount > 1);
  }
}
