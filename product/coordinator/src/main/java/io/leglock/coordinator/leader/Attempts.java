package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.Attempt.Flag;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.table.RowRing;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A leader's attempts, by sequence number and by ID. A leadership's commands apply in order or not
 * at all, so each attempt has its sequence number from the proposal of its BEGIN.
 */
final class Attempts {
  private static final long NO_SEQUENCE = -1;

  /** A snapshot holds every open group, and must fit in one frame. */
  private static final long MAX_OVERFLOW_BYTES = 32L << 20;

  /** Any group may have this much, even while groups of a dead venue hold all other bytes. */
  private static final int GUARANTEED_FILL_BYTES = 256;

  final RowRing<Attempt.Extras> rows;
  final ShardState state;
  final VenueLinks venueLinks;
  final Network network;
  final GroupView groupView = new GroupView();

  /** Has the latest attempt of each hash, whose row links to the earlier ones. */
  private final Long2LongHashMap sequenceByIdHash = new Long2LongHashMap(NO_SEQUENCE);

  private final ToLongFunction<GroupId> idHasher;
  private long nextSequence;

  Attempts(ShardContext context, VenueLinks venueLinks) {
    this.rows = Attempt.createRing(context.lane().getRingSize());
    this.state = context.state();
    this.venueLinks = venueLinks;
    this.idHasher = context.lane().getIdHasher();
    this.network = context.lane().getNetwork();
    this.nextSequence = state.getNextSequence();
  }

  /** Accounts for a proposed command that skips {@code count} sequence numbers. */
  void skipSequences(long count) {
    nextSequence += count;
  }

  /** Returns the sequence number of the next BEGIN that is proposed. */
  long getNextSequence() {
    return nextSequence;
  }

  /** Adds the attempt whose BEGIN is proposed next. */
  Attempt addProposedGroup(Group group, Encoded<Group> encodedGroup) {
    return addAttempt(nextSequence++, group, encodedGroup);
  }

  Attempt addInheritedGroup(OpenGroup open) {
    Attempt attempt = addAttempt(open.getSequence(), open.getGroup(), open.getEncodedGroup());
    attempt.setFlag(Flag.INHERITED, true);
    // The watermarks need a link to each venue, even one that this node's config does not list yet.
    attempt.listVenues().forEach(venueLinks::getLink);
    return markBegun(open);
  }

  Attempt markBegun(OpenGroup open) {
    Attempt attempt = findAttempt(open.getSequence());
    if (attempt == null || !attempt.getEncodedGroup().hasSameBytes(open.getEncodedGroup())) {
      throw new IllegalStateException(
          open.getId()
              + " began with sequence "
              + open.getSequence()
              + ", which this leader did not propose for it");
    }
    attempt.setFlag(Flag.BEGUN, true);
    return attempt;
  }

  void removeAttempt(Attempt attempt) {
    long latestSequence = sequenceByIdHash.remove(attempt.getIdHash());
    if (latestSequence == attempt.getSequence()) {
      latestSequence = attempt.getCollidingSequence();
    } else {
      Attempt later = getAttempt(latestSequence);
      while (later.getCollidingSequence() != attempt.getSequence()) {
        later = getAttempt(later.getCollidingSequence());
      }
      later.setCollidingSequence(attempt.getCollidingSequence());
    }
    if (latestSequence != NO_SEQUENCE) {
      sequenceByIdHash.put(attempt.getIdHash(), latestSequence);
    }
    attempt.removeRow();
  }

  @Nullable Attempt findById(GroupId id) {
    Attempt attempt = findAttempt(sequenceByIdHash.get(idHasher.applyAsLong(id)));
    while (attempt != null && !attempt.getId().equals(id)) {
      attempt = findAttempt(attempt.getCollidingSequence());
    }
    return attempt;
  }

  /** Returns null before the group's BEGIN is applied, and after it has closed. */
  @Nullable Attempt findBySequence(long sequence) {
    Attempt attempt = findAttempt(sequence);
    return attempt != null && attempt.hasFlag(Flag.BEGUN) ? attempt : null;
  }

  Attempt getAttempt(long sequence) {
    return Objects.requireNonNull(findAttempt(sequence));
  }

  /** Returns all attempts, in no particular order. */
  Stream<Attempt> streamAttempts() {
    return rows.streamRows().mapToObj(row -> new Attempt(this, row));
  }

  boolean hasCapacityForFills(int groupFillBytes) {
    return groupFillBytes <= GUARANTEED_FILL_BYTES
        || rows.getOverflowStringBytes() + state.getOverflowBytes() < MAX_OVERFLOW_BYTES;
  }

  int size() {
    return rows.getRowCount();
  }

  private Attempt addAttempt(long sequence, Group group, Encoded<Group> encodedGroup) {
    Attempt attempt = new Attempt(this, rows.addRow(sequence));
    attempt.setGroup(group, encodedGroup, idHasher.applyAsLong(group.id()));
    attempt.setCollidingSequence(sequenceByIdHash.put(attempt.getIdHash(), sequence));
    return attempt;
  }

  private @Nullable Attempt findAttempt(long sequence) {
    int row = rows.findRow(sequence);
    return row == RowRing.NO_ROW ? null : new Attempt(this, row);
  }
}
