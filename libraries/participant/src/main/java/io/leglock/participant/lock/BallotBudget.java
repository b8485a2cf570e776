package io.leglock.participant.lock;

import io.leglock.participant.link.PeerPacer;
import io.leglock.participant.link.PeerSession;
import io.leglock.protocol.paxos.Witnesses;
import java.util.Arrays;

/**
 * Admits no more locks than this venue and its peers can end within 2 s with every coordinator
 * down. It counts, for each peer, the messages that the open locks would need in one direction of
 * that session. A restored lock does not count, because it runs no ballot without its shard.
 */
public final class BallotBudget {
  /** PREPARE and ACCEPT. An intent counts the same, since the witness's own share the session. */
  private static final int MESSAGES_WITH_ONE_PEER = 2;

  /** PREPARE, ACCEPT and the outcome. */
  private static final int MESSAGES_WITH_SEVERAL_PEERS = 3;

  /** Three messages of a ballot follow a sync, and may first wait for the sync in progress. */
  private static final int SYNCS_PER_BALLOT = 6;

  /** Five messages, each of which can be slower than half of the measured round trip. */
  private static final int ROUND_TRIPS_PER_BALLOT = 4;

  private final int venue;
  private final int[] witnessAsPeers;
  private final PeerPacer peerPacer;
  private final SyncDelaySampler syncDelay;
  private int[] messageCountByPeer = new int[0];

  public BallotBudget(int venue, PeerPacer peerPacer, SyncDelaySampler syncDelay) {
    this.venue = venue;
    this.witnessAsPeers = new int[] {Witnesses.findWitness(venue, Integer.MAX_VALUE)};
    this.peerPacer = peerPacer;
    this.syncDelay = syncDelay;
  }

  /** Returns whether one more lock of a group on {@code venues} fits each of its sessions. */
  public boolean admitLock(int[] venues, int witness, long nowNs) {
    int[] peers = listPeers(venues, witness);
    if (venues.length == 1 && peers.length == 1) {
      // A witness holds no lock, so it does not refuse one by its own limit as a peer does.
      peerPacer.getSession(peers[0]).refreshLimit(nowNs);
    }
    for (int peer : peers) {
      long openCount = getOpenCount(peer);
      if (peer != venue && openCount > 0) {
        PeerSession session = peerPacer.getSession(peer);
        long messageCount = openCount + getMessageCount(venues);
        if (messageCount > session.getMinWindowLimit()) {
          session.sendHeartbeatIfDue(nowNs);
          if (messageCount > computeBudget(session, nowNs)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Returns whether the open locks need more than one window of a session to {@code venues}. */
  boolean exceedsWindow(int[] venues) {
    for (int peer : venues) {
      if (peer != venue && getOpenCount(peer) > peerPacer.getSession(peer).getMinWindowLimit()) {
        return true;
      }
    }
    return false;
  }

  void addLock(int[] venues, int witness) {
    addMessages(listPeers(venues, witness), getMessageCount(venues));
  }

  void removeLock(int[] venues, int witness) {
    addMessages(listPeers(venues, witness), -getMessageCount(venues));
  }

  private void addMessages(int[] peers, int messageCount) {
    for (int peer : peers) {
      if (peer >= messageCountByPeer.length) {
        messageCountByPeer = Arrays.copyOf(messageCountByPeer, peer + 1);
      }
      messageCountByPeer[peer] += messageCount;
    }
  }

  private int getOpenCount(int peer) {
    return peer < messageCountByPeer.length ? messageCountByPeer[peer] : 0;
  }

  /** The last window must leave time for a whole ballot, and room for retransmissions. */
  private long computeBudget(PeerSession session, long nowNs) {
    long remainingNs =
        LockTimers.OVERDUE_NS
            - BallotSchedule.INQUIRY_TIMEOUT_NS
            - ROUND_TRIPS_PER_BALLOT * session.getRoundTripNs(nowNs)
            - SYNCS_PER_BALLOT * syncDelay.getDelayNs();
    long windowCount = 1 + Math.max(0, remainingNs) / session.getWindowPeriodNs(nowNs);
    return windowCount * session.getMinWindowLimit() - session.getMinWindowLimit() / 6;
  }

  /** The result may include this venue. */
  private int[] listPeers(int[] venues, int witness) {
    if (witness == Witnesses.DEFAULT) {
      return venues.length == 1 ? witnessAsPeers : venues;
    }
    return witness == Witnesses.NONE ? new int[0] : new int[] {witness};
  }

  private static int getMessageCount(int[] venues) {
    return venues.length <= 2 ? MESSAGES_WITH_ONE_PEER : MESSAGES_WITH_SEVERAL_PEERS;
  }
}
