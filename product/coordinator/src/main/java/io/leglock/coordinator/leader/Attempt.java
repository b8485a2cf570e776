package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.table.RowRing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about a group beyond its replicated state, from the proposal of its BEGIN.
 * An instance is an accessor of one row, and is valid until the group closes. The participants are
 * the group's venues, numbered in the order of their first legs.
 */
@SuppressWarnings("EnumOrdinal")
final class Attempt {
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
    /** The first requester is in the row, and awaits the outcome. */
    HAS_REQUESTER,
    HAS_EXTRAS
  }

  /** A time on the leader's clock. */
  enum Time {
    LEASE_DEADLINE,
    DEFERRED_RESERVE_SENT,
    RECEIVED,
    ADMITTED,
    START_DEADLINE
  }

  /** What few attempts need. */
  static final class Extras {
    private final List<Requester> laterRequesters = new ArrayList<>();
    private StageTimer.@Nullable Sample sample;
  }

  private static final Proposal[] PROPOSALS = Proposal.values();

  // What each answer of a venue reads comes first, so that it shares a cache line.
  private static final int PROPOSAL = 0;
  private static final int FLAGS = 1;
  private static final int PARTICIPANT_COUNT = 2;
  private static final int DEFERRED_PARTICIPANT = 3;
  private static final int MARKS = 4;
  private static final int CLIENT_INDEX = 12;
  private static final int VENUES = 16;
  private static final int TIMES = VENUES + Group.MAX_LEG_COUNT * Integer.BYTES;
  private static final int REQUEST_ID = TIMES + Time.values().length * Long.BYTES;
  private static final int ID_HASH = REQUEST_ID + Long.BYTES;
  private static final int COLLIDING_SEQUENCE = ID_HASH + Long.BYTES;
  private static final int FIELD_BYTES = COLLIDING_SEQUENCE + Long.BYTES;

  private static final int FILLS = 0;
  private static final int GROUP = 1;

  private final Attempts owner;
  private final RowRing<Extras> rows;
  private final int row;

  Attempt(Attempts owner, int row) {
    this.owner = owner;
    this.rows = owner.rows;
    this.row = row;
  }

  /** A row takes 256 bytes. */
  static RowRing<Extras> createRing(int ringSize) {
    return new RowRing<>(ringSize, FIELD_BYTES, 56, 80);
  }

  void setGroup(Group group, Encoded<Group> encodedGroup, long idHash) {
    rows.setEncoded(row, GROUP, encodedGroup);
    rows.setLong(row, ID_HASH, idHash);
    setDeferredParticipant(-1);
    for (int index = 0; index < group.legs().size(); index++) {
      int venue = group.legs().get(index).venue();
      if (findParticipant(venue) < 0) {
        rows.setInt(row, VENUES + getParticipantCount() * Integer.BYTES, venue);
        rows.setByte(row, PARTICIPANT_COUNT, getParticipantCount() + 1);
      }
    }
  }

  void removeRow() {
    rows.removeRow(row);
  }

  long getSequence() {
    return rows.getSequence(row);
  }

  Encoded<Group> getEncodedGroup() {
    return rows.getEncoded(row, GROUP);
  }

  Group getGroup() {
    return owner.groupView.wrap(getEncodedGroup().createDecoder()).toGroup();
  }

  GroupId getId() {
    return getEncodedGroup().toValue(GroupId::decode);
  }

  long getIdHash() {
    return rows.getLong(row, ID_HASH);
  }

  /** Returns the sequence number of the next attempt with the same ID hash, or -1. */
  long getCollidingSequence() {
    return rows.getLong(row, COLLIDING_SEQUENCE);
  }

  void setCollidingSequence(long sequence) {
    rows.setLong(row, COLLIDING_SEQUENCE, sequence);
  }

  OpenGroup getOpenGroup() {
    return Objects.requireNonNull(owner.state.findOpenGroup(getSequence()), "BEGIN is not applied");
  }

  Proposal getProposal() {
    return PROPOSALS[rows.getByte(row, PROPOSAL)];
  }

  void setProposal(Proposal proposal) {
    rows.setByte(row, PROPOSAL, proposal.ordinal());
  }

  boolean hasFlag(Flag flag) {
    return (rows.getByte(row, FLAGS) & (1 << flag.ordinal())) != 0;
  }

  void setFlag(Flag flag, boolean value) {
    setBit(FLAGS, flag.ordinal(), value);
  }

  /** Returns whether this leader set aside session budget at the group's venues. */
  boolean hasBudget() {
    return !hasFlag(Flag.REFUSED) && !hasFlag(Flag.INHERITED);
  }

  long getTimeNs(Time time) {
    return rows.getLong(row, TIMES + time.ordinal() * Long.BYTES);
  }

  void setTimeNs(Time time, long timeNs) {
    rows.setLong(row, TIMES + time.ordinal() * Long.BYTES, timeNs);
  }

  int getParticipantCount() {
    return rows.getByte(row, PARTICIPANT_COUNT);
  }

  int getVenue(int participant) {
    return rows.getInt(row, VENUES + participant * Integer.BYTES);
  }

  List<Integer> listVenues() {
    List<Integer> venues = new ArrayList<>(getParticipantCount());
    for (int participant = 0; participant < getParticipantCount(); participant++) {
      venues.add(getVenue(participant));
    }
    return venues;
  }

  VenueLink getLink(int participant) {
    return owner.venueLinks.getLink(getVenue(participant));
  }

  /** Returns the participant index of {@code venue}, or -1. */
  int findParticipant(int venue) {
    int participant = getParticipantCount() - 1;
    while (participant >= 0 && getVenue(participant) != venue) {
      participant--;
    }
    return participant;
  }

  /** Returns the participant with a contended book, which gets its RESERVE last, or -1. */
  int getDeferredParticipant() {
    return rows.getByte(row, DEFERRED_PARTICIPANT);
  }

  void setDeferredParticipant(int participant) {
    rows.setByte(row, DEFERRED_PARTICIPANT, participant);
  }

  int getMask(Mark mark) {
    return rows.getByte(row, MARKS + mark.ordinal());
  }

  int getFullMask() {
    return (1 << getParticipantCount()) - 1;
  }

  boolean hasMark(Mark mark, int participant) {
    return (getMask(mark) & (1 << participant)) != 0;
  }

  boolean hasMarkForAll(Mark mark) {
    return getMask(mark) == getFullMask();
  }

  void setMark(Mark mark, int participant, boolean value) {
    setBit(MARKS + mark.ordinal(), participant, value);
  }

  /** Adds a vote's fills, which are encoded one after another. */
  void addFills(Encoded<Fill> fills) {
    rows.appendEncoded(row, FILLS, fills);
  }

  int getFillBytes() {
    return rows.getEncoded(row, FILLS).getLength();
  }

  List<Fill> listFills() {
    List<Fill> fills = new ArrayList<>();
    for (Decoder in = rows.getEncoded(row, FILLS).createDecoder(); in.hasRemaining(); ) {
      fills.add(Fill.decode(in));
    }
    return fills;
  }

  void addRequester(Requester requester) {
    if (hasFlag(Flag.HAS_REQUESTER)) {
      getExtras().laterRequesters.add(requester);
    } else {
      setFlag(Flag.HAS_REQUESTER, true);
      rows.setInt(row, CLIENT_INDEX, requester.client().index());
      rows.setLong(row, REQUEST_ID, requester.requestId());
    }
  }

  List<Requester> listRequesters() {
    if (!hasFlag(Flag.HAS_REQUESTER)) {
      return List.of();
    }
    Address client = Address.ofClient(rows.getInt(row, CLIENT_INDEX));
    List<Requester> requesters = new ArrayList<>(1);
    requesters.add(new Requester(owner.network, client, rows.getLong(row, REQUEST_ID)));
    if (hasFlag(Flag.HAS_EXTRAS)) {
      requesters.addAll(getExtras().laterRequesters);
    }
    return requesters;
  }

  /** Removes the requesters, and returns them. */
  List<Requester> takeRequesters() {
    List<Requester> requesters = listRequesters();
    setFlag(Flag.HAS_REQUESTER, false);
    if (hasFlag(Flag.HAS_EXTRAS)) {
      getExtras().laterRequesters.clear();
    }
    return requesters;
  }

  StageTimer.@Nullable Sample findSample() {
    return hasFlag(Flag.HAS_EXTRAS) ? getExtras().sample : null;
  }

  void setSample(StageTimer.Sample sample) {
    getExtras().sample = sample;
  }

  /** Returns a reason that names {@code participant} and its first leg. */
  AbortReason createAbortReason(AbortCode code, int participant) {
    int venue = getVenue(participant);
    return new AbortReason(code, getGroup().toVenueOrder(venue).legs().get(0).index(), venue);
  }

  private Extras getExtras() {
    if (!hasFlag(Flag.HAS_EXTRAS)) {
      setFlag(Flag.HAS_EXTRAS, true);
      rows.setAttachment(row, new Extras());
    }
    return Objects.requireNonNull(rows.getAttachment(row));
  }

  private void setBit(int field, int bit, boolean value) {
    int otherBits = rows.getByte(row, field) & ~(1 << bit);
    rows.setByte(row, field, value ? otherBits | (1 << bit) : otherBits);
  }
}
