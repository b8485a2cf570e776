package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.LeaseTerms;

/**
 * Venue to shard leader: the state of the shard's sessions.
 *
 * @param term the highest term that has logged on. A leader of a lower one has no sessions.
 * @param accepting whether the venue has completed its replay and has disk space for new locks
 * @param windowLimit the messages that each session may deliver in any {@link #WINDOW_NS}
 * @param windowUsage the messages in the current window, summed over the shard's sessions
 * @param progress what the venue has seen of the shard, which stops if it has less
 * @param assigningTerm the last term of which the venue knows a sequence number
 */
public record LogonReply(
    int shard,
    int term,
    long logonSentNs,
    boolean accepting,
    int sessionCount,
    int windowLimit,
    int windowUsage,
    ShardProgress progress,
    LeaseTerms leaseTerms,
    TermStart assigningTerm)
    implements ShardMessage {
  /** The length of the sliding throttle window. */
  public static final long WINDOW_NS = 100_000_000;

  /** Creates the reply of a venue with the default lease terms, which stores no term. */
  public LogonReply(
      int shard,
      int term,
      long logonSentNs,
      boolean accepting,
      int sessionCount,
      int windowLimit,
      int windowUsage,
      ShardProgress progress) {
    this(
        shard,
        term,
        logonSentNs,
        accepting,
        sessionCount,
        windowLimit,
        windowUsage,
        progress,
        LeaseTerms.DEFAULT,
        TermStart.NONE);
  }

  @Override
  public MessageType getType() {
    return MessageType.LOGON_REPLY;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeInt(term)
        .writeLong(logonSentNs)
        .writeBoolean(accepting)
        .writeInt(sessionCount)
        .writeInt(windowLimit)
        .writeInt(windowUsage)
        .write(progress)
        .write(leaseTerms)
        .write(assigningTerm);
  }

  public static LogonReply decode(Decoder in) {
    return new LogonReply(
        in.readInt(),
        in.readInt(),
        in.readLong(),
        in.readBoolean(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        ShardProgress.decode(in),
        LeaseTerms.decode(in),
        TermStart.decode(in));
  }
}
