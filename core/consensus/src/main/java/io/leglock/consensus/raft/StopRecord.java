package io.leglock.consensus.raft;

import io.leglock.consensus.log.LogSummary;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;

/**
 * A replica's state when it stopped voting and acknowledging for good. It covers every promise of
 * the replica, so the next start needs no other reply than those of the holders, on any disk.
 *
 * <p>A second use would hide the promises made after the first. The holders and the replica are
 * exactly a majority of the voters. So every start reaches a holder, which then gives the record to
 * no later start, and every change of the membership reaches one too. Only a start that an operator
 * resumes may reach none. The replica logs the holders, and then needs the operator's word that
 * their processes have ended.
 *
 * @param nonce that of the start which this stop ends
 */
record StopRecord(long nonce, LogSummary summary, List<Integer> holders) implements Encodable {
  /** Returns whether {@code other} has this record's membership, and no change of it. */
  boolean hasMembershipOf(LogSummary other) {
    return summary.committed().equals(other.committed())
        && summary.committed().equals(other.effective());
  }

  @Override
  public void encode(Encoder out) {
    out.writeFixedLong(nonce).write(summary).writeIntList(holders);
  }

  static StopRecord decode(Decoder in) {
    return new StopRecord(in.readFixedLong(), LogSummary.decode(in), in.readIntList());
  }
}
