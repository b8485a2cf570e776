package io.leglock.coordinator.state;

import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import java.util.ArrayList;
import java.util.List;

/**
 * One venue that has not logged on since a cold start.
 *
 * <pre>
 * AWAITED -> SKIPPED | COVERED, and back at the next cold start
 * any state -> verified, which removes this record
 * </pre>
 *
 * @param bound the most that the venue can have seen unless the shard was rolled back. It never
 *     moves, so later groups cannot overtake the venue.
 * @param lastTerm the last term in the log at that time. The log's last groups may have been
 *     uncommitted, and have the sequence numbers of lost groups of a later term.
 * @param abortedSequences the groups of the cold start that were aborted without the venue, which
 *     may have executed them
 */
public record VenueVerification(
    State state, ShardProgress bound, TermStart lastTerm, List<Long> abortedSequences) {
  /** What waits for the venue. No group starts on it in any of these states. */
  public enum State {
    /** It may be the only venue that knows of a lost trade, so no group begins. */
    AWAITED,
    /** An operator has waived it. Groups begin, but no ID reads NOT_FOUND while it is open. */
    SKIPPED,
    /** A verified venue would know of each lost trade that it has, so nothing waits. */
    COVERED
  }

  static VenueVerification ofBound(ShardProgress bound, TermStart lastTerm) {
    return new VenueVerification(State.AWAITED, bound, lastTerm, new ArrayList<>());
  }

  VenueVerification withState(State newState) {
    return new VenueVerification(newState, bound, lastTerm, abortedSequences);
  }

  /** A later group needs no entry, because a venue that has seen it exceeds its bound. */
  void addAbortedGroup(long sequence) {
    if (sequence < bound.nextSequence()) {
      abortedSequences.add(sequence);
    }
  }
}
