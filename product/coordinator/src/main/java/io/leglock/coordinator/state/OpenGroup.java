package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupOutline;
import io.leglock.protocol.group.IdView;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.paxos.Acceptor;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a group that some venue may still ask about. It is a row of a {@link
 * SequenceTable}, and is reused once the group closes.
 *
 * <pre>
 * BEGUN          -> COMMIT_DECIDED | closed as aborted
 * COMMIT_DECIDED -> COMMITTED      | closed as aborted, if the venues' ballot chose ABORT
 * COMMITTED      -> closed, once every venue has acknowledged
 * </pre>
 */
public final class OpenGroup implements Encodable {
  /** How far the log has taken the group. Only {@code COMMITTED} is an outcome. */
  public enum Phase {
    BEGUN,
    COMMIT_DECIDED,
    COMMITTED
  }

  static final Encoded<Submitter> UNKNOWN_SUBMITTER = Encoded.of(Submitter.UNKNOWN);

  private static final Phase[] PHASES = Phase.values();
  private static final long[] NO_CHARGES = new long[0];

  private long sequence;
  private long decidedAtMs;
  private int beginTerm;

  /** An ordinal, because storing a reference in an old object costs the collector a scan. */
  private byte phase;

  /** The group, its submitter and its COMMIT outcome, each in the bytes that the archive stores. */
  private byte[] bytes = RowBytes.createArray();

  private int groupEnd;
  private int submitterEnd;
  private int outcomeEnd;

  /** Null until a ballot changes it. */
  private @Nullable Acceptor acceptor;

  // The credit charges, which an abort refunds. The first is in the row's cache lines.
  private int chargeCount;
  private long firstCounterId;
  private long firstChargedAmount;

  /** The counter ID and the amount of each further charge. */
  private long[] laterCharges = NO_CHARGES;

  OpenGroup() {}

  /** Reuses this row. {@link #setGroup} and {@link #setSubmitter} must follow, in that order. */
  OpenGroup reset(long newSequence, int newBeginTerm) {
    sequence = newSequence;
    beginTerm = newBeginTerm;
    decidedAtMs = CommandBatch.NO_TIME;
    acceptor = null;
    chargeCount = 0;
    setPhase(Phase.BEGUN);
    return this;
  }

  void setGroup(byte[] source, int offset, int length) {
    groupEnd = copyBytes(source, offset, length, 0);
  }

  void setSubmitter(byte[] source, int offset, int length) {
    submitterEnd = copyBytes(source, offset, length, groupEnd);
    outcomeEnd = submitterEnd;
  }

  void setCommitOutcome(byte[] source, int offset, int length) {
    outcomeEnd = copyBytes(source, offset, length, submitterEnd);
  }

  private int copyBytes(byte[] source, int offset, int length, int targetOffset) {
    if (targetOffset + length > bytes.length) {
      bytes = RowBytes.growArray(bytes, targetOffset + length);
    }
    System.arraycopy(source, offset, bytes, targetOffset, length);
    return targetOffset + length;
  }

  void releaseBytes() {
    if (RowBytes.isOversized(bytes)) {
      bytes = RowBytes.createArray();
    }
  }

  int prefetchFields() {
    return groupEnd + (acceptor == null ? 0 : 1);
  }

  int prefetchBytes() {
    return RowBytes.prefetchArray(bytes);
  }

  public long getSequence() {
    return sequence;
  }

  /** Returns the ID, which {@code outline} holds. */
  public IdView readId(GroupOutline outline) {
    return outline.readId(bytes, 0, groupEnd);
  }

  public GroupId getId() {
    return GroupId.decode(new Decoder(bytes, 0, groupEnd));
  }

  public Group getGroup() {
    return Group.decode(new Decoder(bytes, 0, groupEnd));
  }

  public Submitter getSubmitter() {
    return Submitter.decode(new Decoder(bytes, groupEnd, submitterEnd - groupEnd));
  }

  Encoder copyGroup(Encoder out) {
    return out.writeRaw(bytes, 0, groupEnd);
  }

  Encoder copySubmitter(Encoder out) {
    return out.writeRaw(bytes, groupEnd, submitterEnd - groupEnd);
  }

  /** Writes the outcome if the COMMIT decision stands. Before that decision it is empty. */
  Encoder copyCommitOutcome(Encoder out) {
    return out.writeRaw(bytes, submitterEnd, getOutcomeBytes());
  }

  int getOutcomeBytes() {
    return outcomeEnd - submitterEnd;
  }

  void addCharge(long counterId, long amount) {
    if (chargeCount == 0) {
      firstCounterId = counterId;
      firstChargedAmount = amount;
    } else {
      if (laterCharges.length < 2 * chargeCount) {
        laterCharges = Arrays.copyOf(laterCharges, 2 * chargeCount);
      }
      laterCharges[2 * chargeCount - 2] = counterId;
      laterCharges[2 * chargeCount - 1] = amount;
    }
    chargeCount++;
  }

  public int getChargeCount() {
    return chargeCount;
  }

  public long getChargedCounterId(int index) {
    return index == 0 ? firstCounterId : laterCharges[2 * index - 2];
  }

  public long getChargedAmount(int index) {
    return index == 0 ? firstChargedAmount : laterCharges[2 * index - 1];
  }

  int getBeginTerm() {
    return beginTerm;
  }

  public Phase getPhase() {
    return PHASES[phase];
  }

  @SuppressWarnings("EnumOrdinal")
  void setPhase(Phase newPhase) {
    phase = (byte) newPhase.ordinal();
  }

  public Acceptor getAcceptor() {
    return Objects.requireNonNullElse(
        acceptor, getPhase() == Phase.BEGUN ? Acceptor.INITIAL : Acceptor.COMMIT_DECIDED);
  }

  void setAcceptor(Acceptor newAcceptor) {
    acceptor = newAcceptor;
  }

  public List<Fill> getFills() {
    return getPhase() == Phase.BEGUN
        ? List.of()
        : Outcome.decode(new Decoder(bytes, submitterEnd, getOutcomeBytes())).fills();
  }

  /** Returns the part of this group that {@code venue} executes. The phase must be COMMITTED. */
  public Execution createExecution(int shard, int venue) {
    Outcome outcome = new Outcome(null, getFills(), new Provenance(0, getSubmitter()));
    return Execution.of(shard, new FinalGroup(sequence, getGroup(), outcome), venue);
  }

  /** Returns this group with its COMMIT decision, or with a placeholder abort if it has none. */
  public FinalGroup toFinalGroup() {
    Outcome outcome =
        getPhase() == Phase.BEGUN
            ? Outcome.ofAbort(AbortReason.of(AbortCode.REASON_LOST))
            : Outcome.ofCommit(getFills());
    Provenance provenance = new Provenance(Math.max(0, decidedAtMs), getSubmitter());
    return new FinalGroup(sequence, getGroup(), outcome.withProvenance(provenance));
  }

  /** Returns the time of the COMMIT decision, so that a lost OUTCOME is logged again unchanged. */
  long getDecidedAtMs() {
    return decidedAtMs;
  }

  void setDecidedAtMs(long timeMs) {
    decidedAtMs = timeMs;
  }

  /** Writes this group's part of a snapshot, which {@link #restoreGroup} reads. */
  @Override
  public void encode(Encoder out) {
    copyGroup(out.writeLong(sequence).writeInt(groupEnd));
    copySubmitter(out.writeInt(submitterEnd - groupEnd));
    out.writeInt(beginTerm).writeEnum(getPhase()).write(getAcceptor());
    out.writeBoolean(getPhase() != Phase.BEGUN);
    if (getPhase() != Phase.BEGUN) {
      copyCommitOutcome(out.writeInt(getOutcomeBytes()));
    }
    out.writeLong(decidedAtMs);
  }

  /** Adds the next group of a snapshot to {@code groups}. */
  static OpenGroup restoreGroup(GroupTable groups, Decoder in, int snapshotVersion) {
    OpenGroup open =
        groups.addGroup(
            in.readLong(),
            Encoded.wrapNext(in),
            snapshotVersion >= 3 ? Encoded.wrapNext(in) : UNKNOWN_SUBMITTER,
            in.readInt());
    open.setPhase(in.readEnum(PHASES));
    Acceptor acceptor = Acceptor.decode(in);
    if (!acceptor.equals(open.getAcceptor())) {
      open.setAcceptor(acceptor);
    }
    if (in.readBoolean()) {
      int length = in.readInt();
      groups.setCommitOutcome(open, in.getBuffer(), in.skipBytes(length), length);
    }
    open.setDecidedAtMs(snapshotVersion >= 3 ? in.readLong() : CommandBatch.NO_TIME);
    return open;
  }
}
