package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.paxos.Acceptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a group that some venue may still ask about.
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

  private final long sequence;
  final Encoded<Group> group;
  final Encoded<Submitter> submitter;
  final int beginTerm;
  Phase phase = Phase.BEGUN;
  Acceptor acceptor = Acceptor.INITIAL;

  /** The outcome if the COMMIT decision stands, and null before that decision. */
  @Nullable Encoded<Outcome> commitOutcome;

  /** The time of the COMMIT decision, so that a lost OUTCOME is logged again unchanged. */
  long decidedAtMs = CommandBatch.NO_TIME;

  OpenGroup(long sequence, Encoded<Group> group, Encoded<Submitter> submitter, int beginTerm) {
    this.sequence = sequence;
    this.group = group;
    this.submitter = submitter;
    this.beginTerm = beginTerm;
  }

  public long getSequence() {
    return sequence;
  }

  /** Decodes only the ID, with which a group starts. */
  public GroupId getId() {
    return GroupId.decode(group.createDecoder());
  }

  public Group getGroup() {
    return group.toValue(Group::decode);
  }

  public Submitter getSubmitter() {
    return submitter.toValue(Submitter::decode);
  }

  public Phase getPhase() {
    return phase;
  }

  public Acceptor getAcceptor() {
    return acceptor;
  }

  public List<Fill> getFills() {
    return commitOutcome == null ? List.of() : commitOutcome.toValue(Outcome::decode).fills();
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(sequence).write(group).write(submitter).writeInt(beginTerm);
    out.writeEnum(phase).write(acceptor).writeNullable(commitOutcome).writeLong(decidedAtMs);
  }

  static OpenGroup decode(Decoder in, int snapshotVersion) {
    OpenGroup open =
        new OpenGroup(
            in.readLong(),
            Encoded.decode(in),
            snapshotVersion >= 3 ? Encoded.decode(in) : UNKNOWN_SUBMITTER,
            in.readInt());
    open.phase = in.readEnum(PHASES);
    open.acceptor = Acceptor.decode(in);
    open.commitOutcome = in.readNullable(Encoded::decode);
    open.decidedAtMs = snapshotVersion >= 3 ? in.readLong() : CommandBatch.NO_TIME;
    return open;
  }
}
