package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.paxos.Witnesses;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The logged {@link VenueQuorum} of a shard. Before the first one, and after a recovery, there is
 * none: a trade then needs one venue, and a cold start all.
 */
public final class VenueMembership implements Encodable {
  /** Has the last quorum, and each one under which an open group began. */
  private final NavigableMap<Long, VenueQuorum> quorumByFirstSequence = new TreeMap<>();

  private @Nullable VenueQuorum current;
  private @Nullable VenueQuorum next;

  public @Nullable VenueQuorum getCurrent() {
    return current;
  }

  /** Returns the quorum that awaits the confirmation of the current one, or null. */
  public @Nullable VenueQuorum getNext() {
    return next;
  }

  /** Returns whether a trade or a cold start may count on {@code venue}. */
  public boolean includesVenue(int venue) {
    return current == null || current.isMember(venue) || (next != null && next.isMember(venue));
  }

  /** Returns the witness of the open group {@code sequence}, whose only venue is {@code venue}. */
  public int findWitness(long sequence, int venue) {
    Map.Entry<Long, VenueQuorum> entry = quorumByFirstSequence.floorEntry(sequence);
    return entry == null ? Witnesses.DEFAULT : entry.getValue().findWitness(venue);
  }

  void proposeQuorum(VenueQuorum quorum) {
    next = quorum;
  }

  void setQuorum(VenueQuorum quorum, long nextSequence, List<OpenGroup> openGroups) {
    Set<Long> usedKeys = new HashSet<>();
    openGroups.forEach(open -> usedKeys.add(quorumByFirstSequence.floorKey(open.getSequence())));
    quorumByFirstSequence.keySet().retainAll(usedKeys);
    quorumByFirstSequence.put(nextSequence, quorum);
    current = quorum;
    next = null;
  }

  /** The ledgers of a recovery may be older than their venues, so each venue must confirm them. */
  void clearQuorum() {
    current = null;
    next = null;
  }

  @Override
  public void encode(Encoder out) {
    out.writeNullable(current).writeNullable(next);
    out.writeLongList(List.copyOf(quorumByFirstSequence.keySet()));
    quorumByFirstSequence.values().forEach(out::write);
  }

  static VenueMembership decode(Decoder in) {
    VenueMembership membership = new VenueMembership();
    membership.current = in.readNullable(VenueQuorum::decode);
    membership.next = in.readNullable(VenueQuorum::decode);
    for (long firstSequence : in.readList(Decoder::readLong)) {
      membership.quorumByFirstSequence.put(firstSequence, VenueQuorum.decode(in));
    }
    return membership;
  }
}
