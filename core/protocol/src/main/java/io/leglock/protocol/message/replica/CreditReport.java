package io.leglock.protocol.message.replica;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.credit.CreditEpoch;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;

/**
 * The position of {@code sendingShard} in one counter of a credit limit. The sender has committed
 * {@code epoch} and {@code givenTotal} to its log, so a report can be lost, repeated or reordered.
 *
 * @param account any account that adds to the counter
 * @param givenTotal all that the sender has transferred to {@code shard} in {@code epoch}
 * @param usedAmount what the sender has committed, or holds for undecided groups
 * @param balance what the sender may still commit. It can be negative in a new epoch.
 * @param demand how much more the sender needs
 */
public record CreditReport(
    int shard,
    int sendingShard,
    Kind kind,
    long requestId,
    long limitId,
    int account,
    int epochDay,
    CreditEpoch epoch,
    long givenTotal,
    long usedAmount,
    long balance,
    long demand)
    implements ShardMessage {
  /** What the receiver must send. */
  public enum Kind {
    /** Nothing, unless it transfers credit. */
    REPLY,
    /** A reply. */
    REQUEST,
    /** A reply, and a report to each shard to which it has transferred, in case one was lost. */
    REPEATED_REQUEST
  }

  private static final Kind[] KINDS = Kind.values();

  @Override
  public MessageType getType() {
    return MessageType.CREDIT_REPORT;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard).writeInt(sendingShard).writeEnum(kind).writeLong(requestId);
    out.writeFixedLong(limitId).writeInt(account).writeInt(epochDay).write(epoch);
    out.writeLong(givenTotal).writeLong(usedAmount).writeSignedLong(balance).writeLong(demand);
  }

  public static CreditReport decode(Decoder in) {
    return new CreditReport(
        in.readInt(),
        in.readInt(),
        in.readEnum(KINDS),
        in.readLong(),
        in.readFixedLong(),
        in.readInt(),
        in.readInt(),
        CreditEpoch.decode(in),
        in.readLong(),
        in.readLong(),
        in.readSignedLong(),
        in.readLong());
  }
}
