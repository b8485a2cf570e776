package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.session.ShardProgress;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * For each venue that is unverified since a cold start, the most that it can have seen unless the
 * shard was rolled back. A bound never moves, so later groups cannot overtake the venue.
 */
public final class VenueBounds implements Encodable {
  private final SortedMap<Integer, ShardProgress> boundByVenue = new TreeMap<>();
  private int lastTerm;
  private long coldStartSequence;

  void startTerm(int term, List<ShardProgress> newBounds) {
    lastTerm = term;
    coldStartSequence = mergeColdStartSequence(newBounds);
    boundByVenue.putAll(mergeBounds(newBounds));
  }

  boolean precedesColdStart(long sequence) {
    return sequence < coldStartSequence;
  }

  /** A venue that has seen more than its ledger's copy showed stops the shard again. */
  void resetBounds(List<Long> ledgerEnds) {
    for (int venue = 0; venue < ledgerEnds.size(); venue++) {
      boundByVenue.put(venue, new ShardProgress(ledgerEnds.get(venue), ledgerEnds.get(venue)));
    }
  }

  void removeBound(int venue) {
    boundByVenue.remove(venue);
  }

  /** Returns a copy of the bounds, in which each venue without one has its {@code newBounds}. */
  public SortedMap<Integer, ShardProgress> mergeBounds(List<ShardProgress> newBounds) {
    SortedMap<Integer, ShardProgress> merged = new TreeMap<>(boundByVenue);
    for (int venue = 0; venue < newBounds.size(); venue++) {
      merged.putIfAbsent(venue, newBounds.get(venue));
    }
    return merged;
  }

  /** Returns the shard's next sequence number at its last cold start, given {@code newBounds}. */
  public long mergeColdStartSequence(List<ShardProgress> newBounds) {
    return newBounds.isEmpty() ? coldStartSequence : newBounds.get(0).nextSequence();
  }

  public List<Integer> listVenues() {
    return List.copyOf(boundByVenue.keySet());
  }

  /** Returns the term of the last applied {@link Command.StartTerm}, or 0. */
  public int getLastTerm() {
    return lastTerm;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(lastTerm).writeLong(coldStartSequence).writeIntList(listVenues());
    boundByVenue.values().forEach(out::write);
  }

  static VenueBounds decode(Decoder in) {
    VenueBounds bounds = new VenueBounds();
    bounds.lastTerm = in.readInt();
    bounds.coldStartSequence = in.readLong();
    in.readIntList().forEach(venue -> bounds.boundByVenue.put(venue, ShardProgress.decode(in)));
    return bounds;
  }
}
