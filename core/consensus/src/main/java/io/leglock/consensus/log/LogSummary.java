package io.leglock.consensus.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a replica reports to a restarted one.
 *
 * @param committed the last membership known to be committed
 * @param effective the last membership in the log
 */
public record LogSummary(int term, LogPosition position, Membership committed, Membership effective)
    implements Encodable {
  /** The summary of a node with no record of the shard. Every replica's own is more advanced. */
  public static final LogSummary EMPTY =
      new LogSummary(0, LogPosition.ORIGIN, Membership.NONE, Membership.NONE);

  /** Returns whether {@code node} votes in the committed or the effective membership. */
  public boolean hasVoter(int node) {
    return committed.voters().contains(node) || effective.voters().contains(node);
  }

  public Set<Integer> listVoters() {
    Set<Integer> voters = new TreeSet<>(committed.voters());
    voters.addAll(effective.voters());
    return voters;
  }

  /**
   * Advances this summary to {@code tombstone}, the one from an earlier removal, if that is later.
   */
  public LogSummary includeTombstone(@Nullable LogSummary tombstone) {
    return tombstone == null || !position.isBefore(tombstone.position)
        ? this
        : new LogSummary(
            Math.max(term, tombstone.term),
            tombstone.position,
            tombstone.committed,
            tombstone.effective);
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(term).write(position).write(committed).write(effective);
  }

  public static LogSummary decode(Decoder in) {
    return new LogSummary(
        in.readInt(), LogPosition.decode(in), Membership.decode(in), Membership.decode(in));
  }
}
