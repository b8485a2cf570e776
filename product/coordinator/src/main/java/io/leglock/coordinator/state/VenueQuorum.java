package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.paxos.Witnesses;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The venues that store a shard's sequence numbers, so that a cold start can detect a rollback. The
 * members are the open venues. A trade needs a <em>write quorum</em>: two members, or one if there
 * are fewer than three. A cold start needs a <em>read quorum</em>, which intersects each of those.
 */
public final class VenueQuorum implements Encodable {
  /** The opening time of a member. */
  public static final long OPEN = 0;

  private static final int MIN_MEMBERS_FOR_TWO_COPIES = 3;

  private final long[] openingMsByVenue;
  private final int[] members;

  /** {@code openingMsByVenue} has {@link #OPEN}, or when a closed venue is due to open. */
  public VenueQuorum(long... openingMsByVenue) {
    this.openingMsByVenue = openingMsByVenue.clone();
    this.members = IntStream.range(0, openingMsByVenue.length).filter(this::isMember).toArray();
  }

  public int getVenueCount() {
    return openingMsByVenue.length;
  }

  public boolean isMember(int venue) {
    return venue < openingMsByVenue.length && openingMsByVenue[venue] == OPEN;
  }

  /** Returns whether {@code venue} is a member, or has been due to open by {@code timeMs}. */
  public boolean mayHaveOpened(int venue, long timeMs) {
    return venue < openingMsByVenue.length && openingMsByVenue[venue] <= Math.max(OPEN, timeMs);
  }

  /** Returns the size of a write quorum. */
  public int getCopyCount() {
    return members.length >= MIN_MEMBERS_FOR_TWO_COPIES ? 2 : Math.min(1, members.length);
  }

  public boolean hasWriteQuorum(IntPredicate hasCopy) {
    int missingCount = getCopyCount();
    for (int index = 0; missingCount > 0 && index < members.length; index++) {
      missingCount -= hasCopy.test(members[index]) ? 1 : 0;
    }
    return missingCount == 0;
  }

  /** Returns whether the other venues are a read quorum. */
  public boolean toleratesAbsence(int venue) {
    return !isMember(venue) || getCopyCount() > 1;
  }

  /**
   * Returns whether {@code next} may replace this without a confirmation: each read quorum of this
   * intersects each write quorum of {@code next}, or no venue is left to confirm.
   */
  public boolean permitsDirectChange(VenueQuorum next) {
    return members.length == 0
        || (next.getCopyCount() >= getCopyCount()
            && Arrays.stream(next.members).allMatch(this::isMember));
  }

  /**
   * Returns the witness of a group on {@code venue} alone: {@link Witnesses#DEFAULT} unless that is
   * closed, and otherwise the next lower member, the highest one or {@link Witnesses#NONE}.
   */
  int findWitness(int venue) {
    int defaultWitness = Witnesses.findWitness(venue, Integer.MAX_VALUE);
    if (defaultWitness >= openingMsByVenue.length || isMember(defaultWitness)) {
      return Witnesses.DEFAULT;
    }
    return Witnesses.findSubstitute(venue, openingMsByVenue.length, this::isMember);
  }

  @Override
  public void encode(Encoder out) {
    out.writeLongList(listOpeningTimes());
  }

  static VenueQuorum decode(Decoder in) {
    return new VenueQuorum(
        in.readList(Decoder::readLong).stream().mapToLong(Long::longValue).toArray());
  }

  private List<Long> listOpeningTimes() {
    return Arrays.stream(openingMsByVenue).boxed().toList();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VenueQuorum quorum
        && Arrays.equals(openingMsByVenue, quorum.openingMsByVenue);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(openingMsByVenue);
  }

  @Override
  public String toString() {
    return "VenueQuorum" + listOpeningTimes();
  }
}
