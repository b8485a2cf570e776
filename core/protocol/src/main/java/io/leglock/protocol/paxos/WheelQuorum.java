package io.leglock.protocol.paxos;

import io.leglock.protocol.actor.Address;
import java.util.List;

/**
 * Counts the replies to one phase of a ballot. A quorum is the shard and any one venue of the
 * group, or all of its venues. Any two such sets intersect.
 *
 * <p>A venue that restarted after the group began may have lost its promises with its disk, so it
 * counts only in the full set of acceptors. That set shares with every other quorum an acceptor
 * whose disk is intact.
 */
public final class WheelQuorum {
  private final List<Integer> venues;
  private final int allVenuesMask;
  private boolean hasShard;
  private int venueMask;
  private int nonRestartedVenueMask;

  public WheelQuorum(List<Integer> venues) {
    this.venues = venues;
    allVenuesMask = (1 << venues.size()) - 1;
  }

  /** Counts the shard or a venue of the group. Returns false if {@code sender} is neither. */
  public boolean addAcceptor(Address sender, boolean restarted) {
    if (sender.role() == Address.Role.COORDINATOR) {
      hasShard = true;
      return true;
    }
    int participantIndex = venues.indexOf(sender.index());
    if (participantIndex < 0) {
      return false;
    }
    venueMask |= 1 << participantIndex;
    if (!restarted) {
      nonRestartedVenueMask |= 1 << participantIndex;
    }
    return true;
  }

  public boolean hasShard() {
    return hasShard;
  }

  public boolean isReached() {
    return hasShard
        ? nonRestartedVenueMask != 0 || venueMask == allVenuesMask
        : nonRestartedVenueMask == allVenuesMask;
  }
}
