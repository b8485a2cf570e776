package io.leglock.participant.lock;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.protocol.paxos.WheelQuorum;
import java.util.List;

/**
 * One ballot, from its owner's side.
 *
 * <pre>
 * preparing -> accepting   a quorum has promised
 * accepting -> chosen      a quorum has accepted
 * </pre>
 */
final class Proposal {
  private final Ballot ballot;
  private final List<Integer> venues;
  private WheelQuorum quorum;
  private boolean accepting;
  private Ballot highestAcceptedBallot = Ballot.ZERO;

  /** The accepted value of the highest ballot among the promises, and ABORT if there is none. */
  private Verdict value = Verdict.ABORT;

  Proposal(Ballot ballot, List<Integer> venues) {
    this.ballot = ballot;
    this.venues = venues;
    this.quorum = new WheelQuorum(venues);
  }

  Verdict getValue() {
    return value;
  }

  boolean isAccepting() {
    return accepting;
  }

  /** Returns whether a quorum has answered the current phase. */
  boolean hasQuorum() {
    return quorum.isReached();
  }

  /** Returns whether the shard has answered the current phase. */
  boolean hasShardReply() {
    return quorum.hasShard();
  }

  /** Counts the state of {@code sender}, if it is a participant's answer to the current phase. */
  void addReply(Address sender, Acceptor acceptor, boolean restarted) {
    if (!ballot.equals(accepting ? acceptor.acceptedBallot() : acceptor.promised())
        || !quorum.addAcceptor(sender, restarted)) {
      return;
    }
    Verdict acceptedValue = acceptor.acceptedValue();
    if (!accepting
        && acceptedValue != null
        && acceptor.acceptedBallot().compareTo(highestAcceptedBallot) >= 0) {
      highestAcceptedBallot = acceptor.acceptedBallot();
      value = acceptedValue;
    }
  }

  void startAcceptPhase() {
    accepting = true;
    quorum = new WheelQuorum(venues);
  }

  /** Returns the state of {@code acceptor} after it has received the current phase's request. */
  Acceptor applyTo(Acceptor acceptor) {
    return accepting ? acceptor.accept(ballot, value) : acceptor.promise(ballot);
  }

  GroupMessage createRequest(Lock lock) {
    boolean hasAccepted =
        venues.size() == 2
            && lock.acceptor.acceptedBallot().equals(ballot)
            && !lock.precedesRestart();
    return accepting
        ? new Accept(lock.shard.index, lock.sequence, ballot, value, hasAccepted)
        : new Prepare(lock.shard.index, lock.sequence, ballot);
  }
}
