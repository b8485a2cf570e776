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
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.table.RowRing;
import java.util.List;
import java.util.Objects;

/**
 * The replicated state of a group that some venue may still ask about. An instance is an accessor
 * of one row, and is valid until the group closes.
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

  private static final int DECIDED_AT_MS = 0;
  private static final int BEGIN_TERM = 8;
  private static final int PHASE = 12;
  private static final int FIELD_BYTES = 16;

  private static final int SUBMITTER = 0;
  private static final int GROUP = 1;
  private static final int COMMIT_OUTCOME = 2;

  /** The attachment is the acceptor, once a ballot has changed it. */
  private final RowRing<Acceptor> rows;

  private final int row;

  OpenGroup(RowRing<Acceptor> rows, int row) {
    this.rows = rows;
    this.row = row;
  }

  /** A row takes 192 bytes, which suffice for six legs with a UUID and eight fills. */
  static RowRing<Acceptor> createRing(int ringSize) {
    return new RowRing<>(ringSize, FIELD_BYTES, 24, 80, 52);
  }

  static OpenGroup addRow(
      RowRing<Acceptor> rows,
      long sequence,
      Encoded<Group> group,
      Encoded<Submitter> submitter,
      int beginTerm) {
    int row = rows.addRow(sequence);
    rows.setEncoded(row, GROUP, group);
    rows.setEncoded(row, SUBMITTER, submitter);
    rows.setInt(row, BEGIN_TERM, beginTerm);
    rows.setLong(row, DECIDED_AT_MS, CommandBatch.NO_TIME);
    return new OpenGroup(rows, row);
  }

  void removeRow() {
    rows.removeRow(row);
  }

  public long getSequence() {
    return rows.getSequence(row);
  }

  /** Decodes only the ID, with which a group starts. */
  public GroupId getId() {
    return getEncodedGroup().toValue(GroupId::decode);
  }

  public Encoded<Group> getEncodedGroup() {
    return rows.getEncoded(row, GROUP);
  }

  public Group getGroup() {
    return getEncodedGroup().toValue(Group::decode);
  }

  Encoded<Submitter> getEncodedSubmitter() {
    return rows.getEncoded(row, SUBMITTER);
  }

  public Submitter getSubmitter() {
    return getEncodedSubmitter().toValue(Submitter::decode);
  }

  int getBeginTerm() {
    return rows.getInt(row, BEGIN_TERM);
  }

  public Phase getPhase() {
    return PHASES[rows.getByte(row, PHASE)];
  }

  @SuppressWarnings("EnumOrdinal")
  void setPhase(Phase phase) {
    rows.setByte(row, PHASE, phase.ordinal());
  }

  public Acceptor getAcceptor() {
    return Objects.requireNonNullElse(
        rows.getAttachment(row),
        getPhase() == Phase.BEGUN ? Acceptor.INITIAL : Acceptor.COMMIT_DECIDED);
  }

  void setAcceptor(Acceptor acceptor) {
    rows.setAttachment(row, acceptor);
  }

  /** Returns the outcome if the COMMIT decision stands. Before that decision it is empty. */
  Encoded<Outcome> getCommitOutcome() {
    return rows.getEncoded(row, COMMIT_OUTCOME);
  }

  void setCommitOutcome(Encoded<Outcome> outcome) {
    rows.setEncoded(row, COMMIT_OUTCOME, outcome);
  }

  public List<Fill> getFills() {
    return getPhase() == Phase.BEGUN
        ? List.of()
        : getCommitOutcome().toValue(Outcome::decode).fills();
  }

  /** Returns the part of this group that {@code venue} executes. The phase must be COMMITTED. */
  public Execution createExecution(int shard, int venue) {
    Outcome outcome = new Outcome(null, getFills(), new Provenance(0, getSubmitter()));
    return Execution.of(shard, new FinalGroup(getSequence(), getGroup(), outcome), venue);
  }

  /** Returns this group with its COMMIT decision, or with a placeholder abort if it has none. */
  public FinalGroup toFinalGroup() {
    Outcome outcome =
        getPhase() == Phase.BEGUN
            ? Outcome.ofAbort(AbortReason.of(AbortCode.REASON_LOST))
            : Outcome.ofCommit(getFills());
    Provenance provenance = new Provenance(Math.max(0, getDecidedAtMs()), getSubmitter());
    return new FinalGroup(getSequence(), getGroup(), outcome.withProvenance(provenance));
  }

  /** Returns the time of the COMMIT decision, so that a lost OUTCOME is logged again unchanged. */
  long getDecidedAtMs() {
    return rows.getLong(row, DECIDED_AT_MS);
  }

  void setDecidedAtMs(long decidedAtMs) {
    rows.setLong(row, DECIDED_AT_MS, decidedAtMs);
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(getSequence()).write(getEncodedGroup()).write(getEncodedSubmitter());
    out.writeInt(getBeginTerm()).writeEnum(getPhase()).write(getAcceptor());
    out.writeNullable(getPhase() == Phase.BEGUN ? null : getCommitOutcome())
        .writeLong(getDecidedAtMs());
  }

  /** Adds the next group of a snapshot to {@code rows}. */
  static OpenGroup restoreRow(RowRing<Acceptor> rows, Decoder in, int snapshotVersion) {
    OpenGroup open =
        addRow(
            rows,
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
      open.setCommitOutcome(Encoded.wrapNext(in));
    }
    open.setDecidedAtMs(snapshotVersion >= 3 ? in.readLong() : CommandBatch.NO_TIME);
    return open;
  }
}
