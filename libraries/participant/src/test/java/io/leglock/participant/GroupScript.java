package io.leglock.participant;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import java.util.List;

/** The fixture of the scripted tests: venue 0, and the messages of group {@link #GROUP}. */
abstract class GroupScript {
  static final long GROUP = 7;
  static final Address LEADER = ScriptedVenue.LEADER;
  static final Address PEER = Address.ofVenue(1);
  static final Ballot PEER_BALLOT = new Ballot(3, 1, 42);
  static final Prepare PEER_PREPARE = new Prepare(0, GROUP, PEER_BALLOT);
  static final Confirm CONFIRM = new Confirm(0, GROUP);
  static final Release RELEASE = new Release(0, GROUP);
  static final Inquiry INQUIRY = new Inquiry(0, GROUP);
  static final Forgotten FORGOTTEN = new Forgotten(0, GROUP);
  static final Resolved COMMITTED = new Resolved(0, GROUP, Verdict.COMMIT, 0);
  static final Resolved ABORTED = new Resolved(0, GROUP, Verdict.ABORT, 0);

  final ScriptedVenue venue = new ScriptedVenue(0);

  static BallotReply createReply(Acceptor acceptor) {
    return new BallotReply(0, GROUP, acceptor, false);
  }

  static BallotReply createRestartedReply(Acceptor acceptor) {
    return new BallotReply(0, GROUP, acceptor, true);
  }

  /** Advances time, and returns what the venue sends to the leader meanwhile. */
  List<Message> advanceMs(long durationMs) {
    return ScriptedVenue.selectMessages(venue.advanceMs(durationMs), LEADER);
  }

  Ballot awaitPrepare() {
    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs++) {
      for (Message message : advanceMs(1)) {
        if (message instanceof Prepare prepare) {
          return prepare.ballot();
        }
      }
    }
    throw new AssertionError("the venue sent no PREPARE within 1000 ms");
  }
}
