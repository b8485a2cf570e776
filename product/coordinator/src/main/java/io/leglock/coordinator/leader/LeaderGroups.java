package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Flag;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.GroupTable;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.RowBytes;
import io.leglock.coordinator.state.SequenceTable;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.GroupOutline;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.paxos.Witnesses;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A leader's groups, by sequence number and by ID. A leadership's commands apply in order or not at
 * all, so each group has its sequence number from the proposal of its BEGIN.
 */
final class LeaderGroups {
  private static final long NO_SEQUENCE = -1;

  /** A snapshot holds every open group, and must fit in one frame. */
  private static final long MAX_LIMITED_FILL_BYTES = 32L << 20;

  /** A sparse table has short probe sequences, whose ends the processor predicts. */
  private static final float ID_TABLE_LOAD_FACTOR = 0.4f;

  final GroupTable openGroups;
  final VenueLinks venueLinks;
  final Network network;
  final GroupView termsView = new GroupView();

  private final SequenceTable<LeaderGroupState> rows;
  private final ShardState state;
  private final GroupOutline outline = new GroupOutline();

  /** Has the latest group of each hash, whose row links to the earlier ones. */
  private final Long2LongHashMap sequenceByIdHash =
      new Long2LongHashMap(16, ID_TABLE_LOAD_FACTOR, NO_SEQUENCE);

  private final ToLongFunction<GroupKey> idHasher;
  private long nextSequence;
  private long limitedFillBytes;

  @SuppressWarnings("unused") // Keeps the JIT compiler from removing the prefetching loads.
  private int loadedSum;

  LeaderGroups(ShardContext context, VenueLinks venueLinks) {
    this.rows = new SequenceTable<>(context.lane().getRingSize(), () -> new LeaderGroupState(this));
    this.openGroups = context.state().getGroups();
    this.venueLinks = venueLinks;
    this.state = context.state();
    this.idHasher = context.lane().getIdHasher();
    this.network = context.lane().getNetwork();
    this.nextSequence = context.state().getNextSequence();
  }

  /** Accounts for a proposed command that skips {@code count} sequence numbers. */
  void skipSequences(long count) {
    nextSequence += count;
  }

  /** Returns the sequence number of the next BEGIN that is proposed. */
  long getNextSequence() {
    return nextSequence;
  }

  long computeIdHash(GroupKey id) {
    return idHasher.applyAsLong(id);
  }

  /** Adds the group whose BEGIN is proposed next, with its {@link #computeIdHash}. */
  LeaderGroupState addProposedGroup(GroupView terms, long idHash) {
    return addGroup(nextSequence++, terms, idHash);
  }

  LeaderGroupState addInheritedGroup(OpenGroup open) {
    GroupView terms = GroupView.of(open.getGroup());
    LeaderGroupState group = addGroup(open.getSequence(), terms, computeIdHash(terms.id()));
    group.setFlag(Flag.INHERITED, true);
    // The watermarks need a link to each venue, even one that this node's config does not list yet.
    group.listVenues().forEach(venueLinks::getLink);
    return markBegun(open);
  }

  private LeaderGroupState addGroup(long sequence, GroupView terms, long idHash) {
    LeaderGroupState group = rows.addRow(sequence);
    group.reset(sequence, terms);
    group.idHash = idHash;
    group.collidingSequence = sequenceByIdHash.put(idHash, sequence);
    return group;
  }

  LeaderGroupState markBegun(OpenGroup open) {
    LeaderGroupState group = rows.findRow(open.getSequence());
    if (group == null || !group.getTerms().id().isSameId(open.readId(outline))) {
      throw new IllegalStateException(
          open.getId()
              + " began with sequence "
              + open.getSequence()
              + ", which this leader did not propose for it");
    }
    group.setFlag(Flag.BEGUN, true);
    return group;
  }

  void removeGroup(LeaderGroupState group) {
    long latestSequence = sequenceByIdHash.remove(group.idHash);
    if (latestSequence == group.getSequence()) {
      latestSequence = group.collidingSequence;
    } else {
      LeaderGroupState later = getGroup(latestSequence);
      while (later.collidingSequence != group.getSequence()) {
        later = getGroup(later.collidingSequence);
      }
      later.collidingSequence = group.collidingSequence;
    }
    if (latestSequence != NO_SEQUENCE) {
      sequenceByIdHash.put(group.idHash, latestSequence);
    }
    limitedFillBytes -= RowBytes.countLimitedBytes(group.getFillBytes());
    group.releaseMemory();
    rows.removeRow(group.getSequence());
  }

  @Nullable LeaderGroupState findById(GroupKey id) {
    return findById(id, computeIdHash(id));
  }

  @Nullable LeaderGroupState findById(GroupKey id, long idHash) {
    LeaderGroupState group = rows.findRow(sequenceByIdHash.get(idHash));
    while (group != null && !group.getTerms().id().isSameId(id)) {
      group = rows.findRow(group.collidingSequence);
    }
    return group;
  }

  /** Returns null before the group's BEGIN is applied, and after it has closed. */
  @Nullable LeaderGroupState findBySequence(long sequence) {
    LeaderGroupState group = rows.findRow(sequence);
    return group != null && group.hasFlag(Flag.BEGUN) ? group : null;
  }

  LeaderGroupState getGroup(long sequence) {
    return Objects.requireNonNull(rows.findRow(sequence));
  }

  /** Loads the rows of {@code sequences}, in loops whose cache misses overlap. */
  void prefetchGroups(long[] sequences, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += rows.guessRow(sequences[index]).prefetchFields();
    }
    for (int index = 0; index < count; index++) {
      sum += rows.guessRow(sequences[index]).prefetchBytes();
    }
    loadedSum = sum;
  }

  /** Passes all groups, in no particular order. {@code consumer} adds and removes none. */
  void forEachGroup(Consumer<LeaderGroupState> consumer) {
    rows.forEachRow(consumer);
  }

  /** Returns all groups, in no particular order. */
  List<LeaderGroupState> listGroups() {
    return rows.listRows();
  }

  /** Returns false if the shard has no capacity for {@code fills}. A few always fit. */
  boolean tryAddFills(LeaderGroupState group, Encoder fills) {
    int addedBytes =
        RowBytes.countLimitedBytes(group.getFillBytes() + fills.getLength())
            - RowBytes.countLimitedBytes(group.getFillBytes());
    if (addedBytes > 0
        && limitedFillBytes + openGroups.getLimitedFillBytes() >= MAX_LIMITED_FILL_BYTES) {
      return false;
    }
    limitedFillBytes += addedBytes;
    group.appendFills(fills);
    return true;
  }

  /** Returns the witness of the begun {@code group}, as {@link Witnesses} numbers it. */
  int findWitness(LeaderGroupState group) {
    return group.getParticipantCount() == 1
        ? state.getVenueMembership().findWitness(group.getSequence(), group.getVenue(0))
        : Witnesses.DEFAULT;
  }

  int size() {
    return rows.getRowCount();
  }
}
