package io.leglock.coordinator.state;

import io.leglock.coordinator.state.VenueVerification.State;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link VenueVerification} of each venue that has not logged on since a cold start. */
public final class VenueVerifications implements Encodable {
  private final SortedMap<Integer, VenueVerification> verificationByVenue = new TreeMap<>();

  /** The keys of {@link #verificationByVenue}, which a leader tests for each message. */
  private final BitSet boundedVenues = new BitSet();

  /** The venues that a leader has verified since the last cold start, with or without a bound. */
  private final BitSet verifiedVenues = new BitSet();

  private TermStart lastTerm = TermStart.NONE;
  private long coldStartSequence;

  /** Returns a copy that a leader changes ahead of the log. It shares the aborted groups. */
  public VenueVerifications createCopy() {
    VenueVerifications copy = new VenueVerifications();
    verificationByVenue.forEach(copy::putVerification);
    copy.verifiedVenues.or(verifiedVenues);
    copy.lastTerm = lastTerm;
    copy.coldStartSequence = coldStartSequence;
    return copy;
  }

  /** A venue that is still unverified keeps its earlier bound. */
  public void startTerm(TermStart start, List<ShardProgress> newBounds) {
    TermStart previousTerm = lastTerm;
    lastTerm = start;
    if (newBounds.isEmpty()) {
      return;
    }
    coldStartSequence = newBounds.get(0).nextSequence();
    verifiedVenues.clear();
    verificationByVenue.replaceAll((venue, earlier) -> earlier.withState(State.AWAITED));
    for (int venue = 0; venue < newBounds.size(); venue++) {
      if (!hasBound(venue)) {
        putVerification(venue, VenueVerification.ofBound(newBounds.get(venue), previousTerm));
      }
    }
  }

  /** Returns whether a rollback may have lost an outcome of the begun group {@code sequence}. */
  public boolean precedesColdStart(long sequence) {
    return sequence < coldStartSequence;
  }

  /** A venue that has seen more than its ledger's copy showed stops the shard again. */
  void resetBounds(List<Long> ledgerEnds) {
    verifiedVenues.clear();
    verificationByVenue.replaceAll(
        (venue, earlier) -> VenueVerification.ofBound(earlier.bound(), TermStart.UNBOUNDED));
    for (int venue = 0; venue < ledgerEnds.size(); venue++) {
      long ledgerEnd = ledgerEnds.get(venue);
      putVerification(
          venue,
          VenueVerification.ofBound(new ShardProgress(ledgerEnd, ledgerEnd), TermStart.UNBOUNDED));
    }
  }

  public void markVerified(int venue) {
    verificationByVenue.remove(venue);
    boundedVenues.clear(venue);
    verifiedVenues.set(venue);
  }

  /** Does nothing unless {@code venue} is awaited. */
  public void endWait(int venue, State newState) {
    verificationByVenue.computeIfPresent(
        venue, (key, old) -> old.state() == State.AWAITED ? old.withState(newState) : old);
  }

  void addAbortedGroup(long sequence, List<Integer> venues) {
    for (int venue : venues) {
      VenueVerification verification = verificationByVenue.get(venue);
      if (verification != null) {
        verification.addAbortedGroup(sequence);
      }
    }
  }

  /** Passes each venue with a bound, and each aborted group about which its logon must ask. */
  public void forEachAbortedGroup(ObjLongConsumer<Integer> consumer) {
    verificationByVenue.forEach(
        (venue, verification) ->
            verification.abortedSequences().forEach(sequence -> consumer.accept(venue, sequence)));
  }

  public boolean hasBound(int venue) {
    return boundedVenues.get(venue);
  }

  public @Nullable ShardProgress findBound(int venue) {
    VenueVerification verification = verificationByVenue.get(venue);
    return verification == null ? null : verification.bound();
  }

  /** Returns whether {@code venue} has a bound whose log lacked the venue's {@code term}. */
  public boolean lacksTerm(int venue, TermStart term) {
    return hasBound(venue) && term.follows(getVerification(venue).lastTerm());
  }

  /**
   * A venue that the config got after the cold start has no bound, but may know of lost groups. So
   * while any venue has a bound, it needs a logon too.
   */
  public boolean isVerified(int venue, int initialVenueCount) {
    return boundedVenues.isEmpty()
        || verifiedVenues.get(venue)
        || (!hasBound(venue) && venue < Math.max(initialVenueCount, boundedVenues.length()));
  }

  /** Returns the venues that have a bound, in ascending order. */
  public List<Integer> listVenues() {
    return List.copyOf(verificationByVenue.keySet());
  }

  public List<Integer> listVenues(State state) {
    return verificationByVenue.keySet().stream()
        .filter(venue -> getVerification(venue).state() == state)
        .toList();
  }

  /** Returns the awaited venues, and the skipped ones that are not closed. */
  public List<Integer> listBlockingVenues(IntPredicate isClosed) {
    return verificationByVenue.keySet().stream()
        .filter(
            venue ->
                switch (getVerification(venue).state()) {
                  case AWAITED -> true;
                  case SKIPPED -> !isClosed.test(venue);
                  case COVERED -> false;
                })
        .toList();
  }

  public boolean isCovered(int venue) {
    return hasBound(venue) && getVerification(venue).state() == State.COVERED;
  }

  /** Returns the term of the last applied {@link Command.StartTerm}, or 0. */
  public int getLastTerm() {
    return lastTerm.term();
  }

  private VenueVerification getVerification(int venue) {
    VenueVerification verification = verificationByVenue.get(venue);
    if (verification == null) {
      throw new MalformedDataException("venue " + venue + " has no bound");
    }
    return verification;
  }

  private void putVerification(int venue, VenueVerification verification) {
    verificationByVenue.put(venue, verification);
    boundedVenues.set(venue);
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(lastTerm.term()).writeLong(coldStartSequence).writeIntList(listVenues());
    verificationByVenue.values().forEach(verification -> out.write(verification.bound()));
    out.writeIntList(listVenues(State.SKIPPED));
    List<Integer> venuesWithAborts =
        listVenues().stream()
            .filter(venue -> !getVerification(venue).abortedSequences().isEmpty())
            .toList();
    out.writeIntList(venuesWithAborts);
    venuesWithAborts.forEach(venue -> out.writeLongList(getVerification(venue).abortedSequences()));
    out.writeIntList(verifiedVenues.stream().boxed().toList());
    out.writeIntList(listVenues(State.COVERED)).writeLong(lastTerm.sequence());
    verificationByVenue.values().forEach(verification -> out.write(verification.lastTerm()));
  }

  static VenueVerifications decode(Decoder in, int snapshotVersion) {
    VenueVerifications result = new VenueVerifications();
    result.lastTerm = new TermStart(in.readInt(), 0);
    result.coldStartSequence = in.readLong();
    for (int venue : in.readList(VenueVerifications::readVenue)) {
      result.putVerification(
          venue, VenueVerification.ofBound(ShardProgress.decode(in), TermStart.NONE));
    }
    if (snapshotVersion >= 6) {
      in.readIntList().forEach(venue -> result.endWait(venue, State.SKIPPED));
      for (int venue : in.readIntList()) {
        result.getVerification(venue).abortedSequences().addAll(in.readList(Decoder::readLong));
      }
      in.readList(VenueVerifications::readVenue).forEach(result.verifiedVenues::set);
    }
    if (snapshotVersion >= 7) {
      in.readIntList().forEach(venue -> result.endWait(venue, State.COVERED));
      result.lastTerm = new TermStart(result.lastTerm.term(), in.readLong());
      result.verificationByVenue.replaceAll(
          (venue, stored) ->
              new VenueVerification(
                  stored.state(), stored.bound(), TermStart.decode(in), stored.abortedSequences()));
    }
    return result;
  }

  /** Bounds the size of a bit set. */
  private static int readVenue(Decoder in) {
    int venue = in.readInt();
    if (venue > Character.MAX_VALUE) {
      throw new MalformedDataException(
          "venue is %d: expected at most %d".formatted(venue, (int) Character.MAX_VALUE));
    }
    return venue;
  }
}
