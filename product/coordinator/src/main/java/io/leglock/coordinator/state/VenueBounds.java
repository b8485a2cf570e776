package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.session.ShardProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;

/**
 * For each venue that is unverified since a cold start, the most that it can have seen unless the
 * shard was rolled back. A bound never moves, so later groups cannot overtake the venue.
 */
public final class VenueBounds implements Encodable {
  private final SortedMap<Integer, ShardProgress> boundByVenue = new TreeMap<>();

  /** The groups of the cold start that were aborted without the venue, which may have executed. */
  private final SortedMap<Integer, List<Long>> abortedSequencesByVenue = new TreeMap<>();

  /** The venues with a bound for which new groups do not wait, until the next cold start. */
  private final NavigableSet<Integer> waivedVenues = new TreeSet<>();

  /** The venues that a leader has verified since the last cold start, with or without a bound. */
  private final NavigableSet<Integer> verifiedVenues = new TreeSet<>();

  private int lastTerm;
  private long coldStartSequence;

  void startTerm(int term, List<ShardProgress> newBounds) {
    lastTerm = term;
    coldStartSequence = mergeColdStartSequence(newBounds);
    boundByVenue.putAll(mergeBounds(newBounds));
    if (!newBounds.isEmpty()) {
      waivedVenues.clear();
      verifiedVenues.clear();
    }
  }

  boolean precedesColdStart(long sequence) {
    return sequence < coldStartSequence;
  }

  /** A venue that has seen more than its ledger's copy showed stops the shard again. */
  void resetBounds(List<Long> ledgerEnds) {
    abortedSequencesByVenue.clear();
    waivedVenues.clear();
    verifiedVenues.clear();
    for (int venue = 0; venue < ledgerEnds.size(); venue++) {
      boundByVenue.put(venue, new ShardProgress(ledgerEnds.get(venue), ledgerEnds.get(venue)));
    }
  }

  void removeBound(int venue) {
    boundByVenue.remove(venue);
    abortedSequencesByVenue.remove(venue);
    waivedVenues.remove(venue);
    verifiedVenues.add(venue);
  }

  void waiveVenue(int venue) {
    if (hasBound(venue)) {
      waivedVenues.add(venue);
    }
  }

  /** A later group needs no entry, because a venue that has seen it exceeds its bound. */
  void addAbortedGroup(long sequence, List<Integer> venues) {
    for (int venue : venues) {
      ShardProgress bound = boundByVenue.get(venue);
      if (bound != null && sequence < bound.nextSequence()) {
        abortedSequencesByVenue.computeIfAbsent(venue, unused -> new ArrayList<>()).add(sequence);
      }
    }
  }

  /** Passes each venue with a bound, and each aborted group about which its logon must ask. */
  public void forEachAbortedGroup(ObjLongConsumer<Integer> consumer) {
    abortedSequencesByVenue.forEach(
        (venue, sequences) -> sequences.forEach(sequence -> consumer.accept(venue, sequence)));
  }

  public boolean hasBound(int venue) {
    return boundByVenue.containsKey(venue);
  }

  public boolean hasLoggedVerification(int venue) {
    return verifiedVenues.contains(venue);
  }

  /** Returns the venues that have a bound and no waiver. */
  public List<Integer> listAwaitedVenues() {
    return boundByVenue.keySet().stream().filter(venue -> !waivedVenues.contains(venue)).toList();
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
    out.writeIntList(List.copyOf(waivedVenues));
    out.writeIntList(List.copyOf(abortedSequencesByVenue.keySet()));
    abortedSequencesByVenue.values().forEach(out::writeLongList);
    out.writeIntList(List.copyOf(verifiedVenues));
  }

  static VenueBounds decode(Decoder in, int snapshotVersion) {
    VenueBounds bounds = new VenueBounds();
    bounds.lastTerm = in.readInt();
    bounds.coldStartSequence = in.readLong();
    in.readIntList().forEach(venue -> bounds.boundByVenue.put(venue, ShardProgress.decode(in)));
    if (snapshotVersion >= 6) {
      bounds.waivedVenues.addAll(in.readIntList());
      for (int venue : in.readIntList()) {
        bounds.abortedSequencesByVenue.put(venue, new ArrayList<>(in.readList(Decoder::readLong)));
      }
      bounds.verifiedVenues.addAll(in.readIntList());
    }
    return bounds;
  }
}
