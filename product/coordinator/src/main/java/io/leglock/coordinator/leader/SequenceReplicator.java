package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.Command;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.ResolvedView;
import io.leglock.protocol.message.commit.VoteView;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Has venues store how far the shard's log has got, so that the {@link RollbackDetector} notices
 * the loss of everything before that.
 *
 * <p>Each lock and verdict in a ledger does so. Without one, the log skips a sequence number, the
 * <em>marker</em>. A venue gets RELEASE for it, and answers once it has synced the tombstone. A
 * watermark would not do, because any open group can hold it back.
 */
final class SequenceReplicator {
  static final long NO_SEQUENCE = -1;
  static final long RESEND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this time without a write quorum, a change of the shard counts as unconfirmed. */
  static final long CONFIRMATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final ShardContext context;
  private final CommandLog log;
  private final LeaderGroups groups;
  private final VenueLinks venueLinks;
  private final RollbackDetector rollbackDetector;
  private long[] nextSequenceByVenue = new long[0];

  SequenceReplicator(
      ShardContext context,
      CommandLog log,
      LeaderGroups groups,
      VenueLinks venueLinks,
      RollbackDetector rollbackDetector) {
    this.context = context;
    this.log = log;
    this.groups = groups;
    this.venueLinks = venueLinks;
    this.rollbackDetector = rollbackDetector;
  }

  /** Appends the command that skips one sequence number, and returns that number. */
  long appendMarker() {
    log.append(new Command.SkipSequences(1));
    groups.skipSequences(1);
    return groups.getNextSequence() - 1;
  }

  /** Each of these answers follows the sync of a lock, a verdict or a watermark. */
  void onAnswer(int venue, GroupMessage answer) {
    boolean isSynced =
        answer instanceof VoteView vote
            ? vote.isYes()
            : answer instanceof ResolvedView || answer instanceof Forgotten;
    if (isSynced) {
      if (venue >= nextSequenceByVenue.length) {
        nextSequenceByVenue = Arrays.copyOf(nextSequenceByVenue, venue + 1);
      }
      nextSequenceByVenue[venue] = Math.max(nextSequenceByVenue[venue], answer.sequence() + 1);
    }
  }

  /** Returns whether {@code venue} has synced {@code sequence} or a later number. */
  boolean hasStored(int venue, long sequence) {
    return venue < nextSequenceByVenue.length && nextSequenceByVenue[venue] > sequence;
  }

  /** Until its verification is applied, the next leader would compare a venue with its bound. */
  boolean canSendMarker(int venue, long marker) {
    return !hasStored(venue, marker)
        && rollbackDetector.isVerified(venue)
        && !context.state().getVerifications().hasBound(venue)
        && venueLinks.getLink(venue).isReadyForResend();
  }

  /** {@code marker} must be applied. Returns false unless {@link #canSendMarker}. */
  boolean trySendMarker(int venue, long marker) {
    if (!canSendMarker(venue, marker)) {
      return false;
    }
    venueLinks
        .getLink(venue)
        .sendPaced(Address.ofVenue(venue), new Release(context.shard(), marker));
    return true;
  }

  void broadcastMarker(long marker) {
    for (int venue = 0; venue < context.lane().getTopology().catalog().venueCount(); venue++) {
      trySendMarker(venue, marker);
    }
  }
}
