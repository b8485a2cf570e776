package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.RowBytes;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about a group beyond its replicated state, from the proposal of its BEGIN.
 * It is a row of {@link LeaderGroups}, and is reused once the group closes. The participants are
 * the group's venues, numbered in the order of their first legs.
 *
 * <p>The normal path stores no reference in a row, since that would cost the collector a scan.
 */
@SuppressWarnings("EnumOrdinal")
final class LeaderGroupState {
  /** The last command that was proposed for the group. It only moves forward. */
  enum Proposal {
    BEGIN,
    COMMIT,
    OUTCOME,
    CLOSE
  }

  /** A fact about one participant. Bit {@code n} of its mask stands for participant {@code n}. */
  enum Mark {
    RESERVE_SENT,
    VOTED_YES,
    ACKNOWLEDGED,
    RESERVE_REPEATED,
    /** One refusal was ignored as the answer to the repeated RESERVE. */
    REFUSAL_IGNORED,
    /** The venue has sent PREPARE or ACCEPT, so it no longer obeys CONFIRM. */
    RUNS_BALLOTS
  }

  /** A fact about the group. */
  enum Flag {
    /** BEGIN is applied. */
    BEGUN,
    /** An earlier leader began the group. */
    INHERITED,
    /** The group begins only so that its refusal becomes an outcome, and has no session budget. */
    REFUSED,
    /** The RESERVEs leave at {@link LeaderGroupState#getReserveTimesNs}. */
    STAGGERED,
    /** The first requester is in the row, and awaits the outcome. */
    HAS_REQUESTER
  }

  private static final Proposal[] PROPOSALS = Proposal.values();
  private static final int MASK_BITS = 0xFF;
  private static final int VENUE_BITS = 21;
  private static final int VENUES_PER_WORD = 3;

  private final LeaderGroups owner;

  // What each answer of a venue reads comes first, so that it shares a cache line.
  private long sequence;
  private long marks;
  private long firstVenues;
  private long lastVenues;

  // The times are on the leader's clock.
  long firstReserveNs;

  /** The earliest end of the lease of any yes vote so far, and at most a fixed limit. */
  long leaseDeadlineNs;

  /** When {@link Voting} next compares the time with {@link #leaseDeadlineNs}. */
  long leaseTimerNs;

  long deferredReserveSentNs;
  long receivedNs;
  long admittedNs;
  long startDeadlineNs;

  long idHash;

  /** The sequence number of the next group with the same ID hash, or -1. */
  long collidingSequence;

  private long requestId;
  private byte proposal;
  private byte flags;
  private byte participantCount;
  private byte deferredParticipant;

  /** The {@link GroupView}, and then what {@link FillCollector} has stored. */
  private byte[] bytes = RowBytes.createArray();

  private int termsEnd;
  private int fillsEnd;
  private Address client = Address.ofClient(0);
  private @Nullable List<Requester> laterRequesters;
  private long @Nullable [] reserveTimesNs;
  StageTimer.@Nullable Sample sample;
  @Nullable CreditHold creditHold;

  LeaderGroupState(LeaderGroups owner) {
    this.owner = owner;
  }

  /** Reuses this row for a copy of {@code terms}. */
  void reset(long newSequence, GroupView terms) {
    sequence = newSequence;
    marks = 0;
    firstVenues = 0;
    lastVenues = 0;
    firstReserveNs = 0;
    leaseDeadlineNs = 0;
    deferredReserveSentNs = 0;
    receivedNs = 0;
    startDeadlineNs = 0;
    proposal = 0;
    flags = 0;
    participantCount = 0;
    deferredParticipant = -1;
    fillsEnd = 0;
    appendBytes(terms.getBuffer(), terms.getOffset(), terms.getByteCount());
    termsEnd = fillsEnd;
    for (int legIndex = 0; legIndex < terms.getLegCount(); legIndex++) {
      addParticipant(terms.getVenue(legIndex));
    }
  }

  private void addParticipant(int venue) {
    if (findParticipant(venue) >= 0) {
      return;
    }
    if (participantCount < VENUES_PER_WORD) {
      firstVenues |= (long) venue << (participantCount * VENUE_BITS);
    } else {
      lastVenues |= (long) venue << ((participantCount - VENUES_PER_WORD) * VENUE_BITS);
    }
    participantCount++;
  }

  /** Frees what few groups need. */
  void releaseMemory() {
    laterRequesters = null;
    sample = null;
    if (RowBytes.isOversized(bytes)) {
      bytes = RowBytes.createArray();
    }
  }

  /** Loads the row's cache lines, of which references are in the last. */
  int prefetchFields() {
    return (int) admittedNs + (sample == null ? 0 : 1);
  }

  int prefetchBytes() {
    return RowBytes.prefetchArray(bytes) + (creditHold == null ? 0 : creditHold.prefetchPosition());
  }

  long getSequence() {
    return sequence;
  }

  /** Returns a view that all groups share, which is valid until the next call for any of them. */
  GroupView getTerms() {
    return owner.termsView.wrap(bytes, 0);
  }

  OpenGroup getOpenGroup() {
    return Objects.requireNonNull(owner.openGroups.findOpenGroup(sequence), "BEGIN is not applied");
  }

  Proposal getProposal() {
    return PROPOSALS[proposal];
  }

  void setProposal(Proposal newProposal) {
    proposal = (byte) newProposal.ordinal();
  }

  boolean hasFlag(Flag flag) {
    return (flags & (1 << flag.ordinal())) != 0;
  }

  void setFlag(Flag flag, boolean value) {
    int bit = 1 << flag.ordinal();
    flags = (byte) (value ? flags | bit : flags & ~bit);
  }

  /** Returns whether this leader set aside session budget at the group's venues. */
  boolean hasBudget() {
    return !hasFlag(Flag.REFUSED) && !hasFlag(Flag.INHERITED);
  }

  int getParticipantCount() {
    return participantCount;
  }

  int getVenue(int participant) {
    long shifted =
        participant < VENUES_PER_WORD
            ? firstVenues >>> (participant * VENUE_BITS)
            : lastVenues >>> ((participant - VENUES_PER_WORD) * VENUE_BITS);
    return (int) shifted & ((1 << VENUE_BITS) - 1);
  }

  List<Integer> listVenues() {
    List<Integer> venues = new ArrayList<>(participantCount);
    for (int participant = 0; participant < participantCount; participant++) {
      venues.add(getVenue(participant));
    }
    return venues;
  }

  VenueLink getLink(int participant) {
    return owner.venueLinks.getLink(getVenue(participant));
  }

  /** Returns the participant index of {@code venue}, or -1. */
  int findParticipant(int venue) {
    for (int participant = 0; participant < participantCount; participant++) {
      if (getVenue(participant) == venue) {
        return participant;
      }
    }
    return -1;
  }

  /** Returns the participant with a contended book, which gets its RESERVE last, or -1. */
  int getDeferredParticipant() {
    return deferredParticipant;
  }

  void setDeferredParticipant(int participant) {
    deferredParticipant = (byte) participant;
  }

  /** Returns when each participant of a staggered group gets its first RESERVE, or got it. */
  long[] getReserveTimesNs() {
    if (reserveTimesNs == null) {
      reserveTimesNs = new long[Group.MAX_LEG_COUNT];
    }
    return reserveTimesNs;
  }

  int getMask(Mark mark) {
    return (int) (marks >>> (mark.ordinal() * Byte.SIZE)) & MASK_BITS;
  }

  int getFullMask() {
    return (1 << participantCount) - 1;
  }

  boolean hasMark(Mark mark, int participant) {
    return (getMask(mark) & (1 << participant)) != 0;
  }

  boolean hasMarkForAll(Mark mark) {
    return getMask(mark) == getFullMask();
  }

  void setMark(Mark mark, int participant, boolean value) {
    long bit = 1L << (mark.ordinal() * Byte.SIZE + participant);
    marks = value ? marks | bit : marks & ~bit;
  }

  void appendFills(Encoder fills) {
    appendBytes(fills.getBuffer(), 0, fills.getLength());
  }

  private void appendBytes(byte[] source, int offset, int length) {
    if (fillsEnd + length > bytes.length) {
      bytes = RowBytes.growArray(bytes, fillsEnd + length);
    }
    System.arraycopy(source, offset, bytes, fillsEnd, length);
    fillsEnd += length;
  }

  int getFillBytes() {
    return fillsEnd - termsEnd;
  }

  /** Points {@code in} at all that {@link #appendFills} has stored. */
  Decoder readFills(Decoder in) {
    return in.wrap(bytes, termsEnd, getFillBytes());
  }

  void addRequester(Requester requester) {
    if (hasFlag(Flag.HAS_REQUESTER)) {
      laterRequesters = Objects.requireNonNullElseGet(laterRequesters, ArrayList::new);
      laterRequesters.add(requester);
      return;
    }
    setFlag(Flag.HAS_REQUESTER, true);
    requestId = requester.requestId();
    if (!client.equals(requester.client())) {
      client = requester.client();
    }
  }

  /** Receives the fields of a {@link Requester}. */
  interface RequesterConsumer {
    void accept(Address client, long requestId);
  }

  /** Removes the requesters, and passes them to {@code consumer}. */
  void drainRequesters(RequesterConsumer consumer) {
    if (hasFlag(Flag.HAS_REQUESTER)) {
      setFlag(Flag.HAS_REQUESTER, false);
      consumer.accept(client, requestId);
    }
    if (laterRequesters != null) {
      laterRequesters.forEach(later -> consumer.accept(later.client(), later.requestId()));
      laterRequesters = null;
    }
  }

  int getRequesterCount() {
    return (hasFlag(Flag.HAS_REQUESTER) ? 1 : 0)
        + (laterRequesters == null ? 0 : laterRequesters.size());
  }

  @Nullable Requester findFirstRequester() {
    return hasFlag(Flag.HAS_REQUESTER) ? new Requester(owner.network, client, requestId) : null;
  }

  /** Returns a reason that names {@code participant} and its first leg. */
  AbortReason createAbortReason(AbortCode code, int participant) {
    int venue = getVenue(participant);
    return new AbortReason(
        code, Integer.numberOfTrailingZeros(getTerms().getLegMask(venue)), venue);
  }
}
