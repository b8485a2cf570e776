package io.leglock.protocol.paxos;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Verdict;
import org.jspecify.annotations.Nullable;

/** The state of one acceptor of a group, which is either its shard or one of its venues. */
public record Acceptor(Ballot promised, Ballot acceptedBallot, @Nullable Verdict acceptedValue)
    implements Encodable {
  /** A venue that has voted yes. */
  public static final Acceptor INITIAL = new Acceptor(Ballot.ZERO, Ballot.ZERO, null);

  /** A shard that has logged a COMMIT decision. */
  public static final Acceptor COMMIT_DECIDED =
      new Acceptor(Ballot.ZERO, Ballot.ZERO, Verdict.COMMIT);

  /** Returns whether this acceptor has promised no ballot above {@code ballot}. */
  public boolean canAccept(Ballot ballot) {
    return ballot.compareTo(promised) >= 0;
  }

  /** Returns the state after PREPARE. */
  public Acceptor promise(Ballot ballot) {
    return canAccept(ballot) ? new Acceptor(ballot, acceptedBallot, acceptedValue) : this;
  }

  /** Returns the state after ACCEPT. */
  public Acceptor accept(Ballot ballot, Verdict value) {
    return canAccept(ballot) ? new Acceptor(ballot, ballot, value) : this;
  }

  /** Returns the state after PREPARE if {@code value} is null, and otherwise after ACCEPT. */
  public Acceptor joinBallot(Ballot ballot, @Nullable Verdict value) {
    return value == null ? promise(ballot) : accept(ballot, value);
  }

  @Override
  public void encode(Encoder out) {
    out.write(promised).write(acceptedBallot).writeNullable(acceptedValue);
  }

  public static Acceptor decode(Decoder in) {
    return new Acceptor(Ballot.decode(in), Ballot.decode(in), in.readNullable(Verdict::decode));
  }
}
