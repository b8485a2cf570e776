package io.leglock.coordinator.session;

import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.paxos.Witnesses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * What each venue may forget: its groups below the lowest one that is still open.
 *
 * <p>A group stays open for as long as one of its venues is down. If that held back the others'
 * watermarks, their state and their next replay would grow with every later group. So a watermark
 * passes an old group that has no outcome, or that its own venue has acknowledged, and the logon
 * lists it among the {@link WatermarkExceptions}.
 */
public final class Watermarks {
  private final long[] watermarkByVenue;
  private final Int2ObjectHashMap<List<Long>> unsettledByVenue = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<List<Long>> pendingByVenue = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<List<Long>> undecidedByVenue = new Int2ObjectHashMap<>();

  Watermarks(int venueCount, long nextSequence) {
    watermarkByVenue = new long[venueCount];
    Arrays.fill(watermarkByVenue, nextSequence);
  }

  public void addOpenGroup(int venue, long sequence) {
    watermarkByVenue[venue] = Math.min(watermarkByVenue[venue], sequence);
  }

  /** Adds an open group that {@code venue} has acknowledged as COMMITTED, or only witnesses. */
  public void addUnsettledGroup(int venue, long sequence) {
    unsettledByVenue.computeIfAbsent(venue, unused -> new ArrayList<>()).add(sequence);
  }

  /** Adds an old group that has no outcome. */
  public void addPendingGroup(int venue, long sequence) {
    pendingByVenue.computeIfAbsent(venue, unused -> new ArrayList<>()).add(sequence);
  }

  /**
   * Makes the witness of {@code venue} keep any abort intent for a one-venue group. An old group is
   * listed as unsettled, so that a dead venue does not hold back the watermark of its witness.
   */
  public void addWitnessedGroup(int venue, int witness, long sequence, boolean isOld) {
    // A recovery reads from the default witness's ledger whether the group had an outcome.
    holdIntent(Witnesses.findWitness(venue, watermarkByVenue.length), sequence, isOld);
    if (witness != Witnesses.DEFAULT && witness < watermarkByVenue.length) {
      holdIntent(witness, sequence, isOld);
    }
  }

  private void holdIntent(int witness, long sequence, boolean isOld) {
    if (witness == Witnesses.NONE) {
      return;
    }
    if (isOld) {
      addUnsettledGroup(witness, sequence);
    } else {
      addOpenGroup(witness, sequence);
    }
  }

  /** Asks {@code venue} whether it has executed an inherited group that has no decision here. */
  public void addUndecidedGroup(int venue, long sequence) {
    undecidedByVenue.computeIfAbsent(venue, unused -> new ArrayList<>()).add(sequence);
  }

  List<Long> getUndecidedSequences(int venue) {
    return undecidedByVenue.getOrDefault(venue, List.of());
  }

  /** The log can name a venue that this node's config does not list yet, and that gets no logon. */
  void withholdWatermark(int venue) {
    if (venue < watermarkByVenue.length) {
      watermarkByVenue[venue] = 0;
    }
  }

  long getWatermark(int venue) {
    return watermarkByVenue[venue];
  }

  WatermarkExceptions getExceptions(int venue) {
    return new WatermarkExceptions(
        unsettledByVenue.getOrDefault(venue, List.of()),
        pendingByVenue.getOrDefault(venue, List.of()));
  }
}
