package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.MessageType;

/**
 * A reusable {@link Resolved}.
 *
 * <pre>
 * {@link GroupKeyLayout}  epoch:i64  isAbort:u8
 * </pre>
 */
public final class ResolvedView implements GroupMessage {
  private static final int EPOCH = GroupKeyLayout.BYTES;
  private static final int VERDICT = EPOCH + Long.BYTES;
  private static final int BYTES = VERDICT + 1;

  private int shard;
  private long sequence;
  private boolean isAbort;
  private long epoch;

  public ResolvedView set(int shard, long sequence, Verdict verdict, long epoch) {
    this.shard = shard;
    this.sequence = sequence;
    this.isAbort = verdict == Verdict.ABORT;
    this.epoch = epoch;
    return this;
  }

  /** Consumes and validates the fields of a RESOLVED. */
  public ResolvedView wrap(Decoder in) {
    int offset = GroupKeyLayout.skipHeader(in, BYTES);
    byte[] buffer = in.getBuffer();
    int verdictCode = Byte.toUnsignedInt(buffer[offset + VERDICT]);
    if (verdictCode > 1) {
      throw new MalformedDataException("unknown Verdict code " + verdictCode);
    }
    return set(
        GroupKeyLayout.getShard(buffer, offset),
        GroupKeyLayout.getSequence(buffer, offset),
        verdictCode == 0 ? Verdict.COMMIT : Verdict.ABORT,
        LittleEndian.getLong(buffer, offset + EPOCH));
  }

  @Override
  public MessageType getType() {
    return MessageType.RESOLVED;
  }

  @Override
  public int shard() {
    return shard;
  }

  @Override
  public long sequence() {
    return sequence;
  }

  public Verdict getVerdict() {
    return isAbort ? Verdict.ABORT : Verdict.COMMIT;
  }

  public long getEpoch() {
    return epoch;
  }

  @Override
  public void encode(Encoder out) {
    int offset = GroupKeyLayout.writeHeader(out, BYTES, shard, sequence);
    LittleEndian.putLong(out.getBuffer(), offset + EPOCH, epoch);
    out.getBuffer()[offset + VERDICT] = (byte) (isAbort ? 1 : 0);
  }

  @Override
  public Resolved toRecord() {
    return new Resolved(shard, sequence, getVerdict(), epoch);
  }

  @Override
  public String toString() {
    return toRecord().toString();
  }
}
