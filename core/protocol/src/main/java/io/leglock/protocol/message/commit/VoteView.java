package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.message.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * A reusable {@link Vote}, valid until the bytes of its fills change.
 *
 * <pre>
 * {@link GroupKeyLayout}  inputDelayMs:i32  fillCount:i32  lockStartNs:i64  grantedTtlMs:u16
 * refusalCode:u8, which is 0 for yes
 * a {@link FillLayout} for each fill
 * in a no vote only: legIndex:i32  venue:i32  availableLots:i64
 * </pre>
 */
public final class VoteView implements GroupMessage {
  private static final int INPUT_DELAY_MS = GroupKeyLayout.BYTES;
  private static final int FILL_COUNT = INPUT_DELAY_MS + Integer.BYTES;
  private static final int LOCK_START_NS = FILL_COUNT + Integer.BYTES;
  private static final int GRANTED_TTL_MS = LOCK_START_NS + Long.BYTES;
  private static final int REFUSAL_CODE = GRANTED_TTL_MS + Short.BYTES;
  private static final int HEADER_BYTES = REFUSAL_CODE + 1;
  private static final AbortCode[] ABORT_CODES = AbortCode.values();

  private int shard;
  private long sequence;
  private int inputDelayMs;
  private long lockStartNs;
  private int grantedTtlMs;
  private @Nullable AbortReason refusal;
  private long availableLots;
  private byte[] fillBuffer = new byte[0];
  private int fillsOffset;
  private int fillCount;

  /** Makes this a vote with no fills, which is yes if {@code refusal} is null. */
  public VoteView set(int shard, long sequence, @Nullable AbortReason refusal, int inputDelayMs) {
    this.shard = shard;
    this.sequence = sequence;
    this.refusal = refusal;
    this.inputDelayMs = inputDelayMs;
    this.availableLots = Vote.UNKNOWN_LOTS;
    this.fillsOffset = 0;
    this.fillCount = 0;
    return setLock(Vote.NO_LOCK_START, LeaseTerms.CLUSTER_TTL);
  }

  /** {@link Vote} describes the parameters. */
  public VoteView setLock(long lockStartNs, int grantedTtlMs) {
    this.lockStartNs = lockStartNs;
    this.grantedTtlMs = grantedTtlMs;
    return this;
  }

  public VoteView setAvailableLots(long lots) {
    availableLots = lots;
    return this;
  }

  public VoteView setFills(byte[] buffer, int offset, int count) {
    fillBuffer = buffer;
    fillsOffset = offset;
    fillCount = count;
    return this;
  }

  /** Consumes the fields of a VOTE. {@link FillLayout#findInvalidLeg} validates its fills. */
  public VoteView wrap(Decoder in) {
    int offset = GroupKeyLayout.skipHeader(in, HEADER_BYTES);
    byte[] buffer = in.getBuffer();
    int count = LittleEndian.getInt(buffer, offset + FILL_COUNT);
    if (count < 0 || count > in.getRemainingByteCount() / FillLayout.BYTES) {
      throw new MalformedDataException(
          "fillCount is " + count + ", but " + in.getRemainingByteCount() + " bytes remain");
    }
    int firstFillOffset = in.skipBytes(count * FillLayout.BYTES);
    int refusalCode = Byte.toUnsignedInt(buffer[offset + REFUSAL_CODE]);
    return set(
            GroupKeyLayout.getShard(buffer, offset),
            GroupKeyLayout.getSequence(buffer, offset),
            refusalCode == 0 ? null : readRefusal(refusalCode, in),
            GroupKeyLayout.requireNonNegative(
                "inputDelayMs", LittleEndian.getInt(buffer, offset + INPUT_DELAY_MS)))
        .setLock(
            LittleEndian.getLong(buffer, offset + LOCK_START_NS),
            LittleEndian.getUnsignedShort(buffer, offset + GRANTED_TTL_MS))
        .setAvailableLots(refusalCode == 0 ? Vote.UNKNOWN_LOTS : in.readFixedLong())
        .setFills(buffer, firstFillOffset, count);
  }

  private static AbortReason readRefusal(int refusalCode, Decoder in) {
    if (refusalCode > ABORT_CODES.length) {
      throw new MalformedDataException("unknown refusalCode " + refusalCode);
    }
    AbortReason reason =
        new AbortReason(ABORT_CODES[refusalCode - 1], in.readFixedInt(), in.readFixedInt());
    // Stored outcomes have each index plus 1, as a non-negative integer.
    if (reason.legIndex() + 1 < 0 || reason.venue() + 1 < 0) {
      throw new MalformedDataException(
          "refusal has legIndex %d and venue %d: expected -1 or an index"
              .formatted(reason.legIndex(), reason.venue()));
    }
    return reason;
  }

  @Override
  public MessageType getType() {
    return MessageType.VOTE;
  }

  @Override
  public int shard() {
    return shard;
  }

  @Override
  public long sequence() {
    return sequence;
  }

  public boolean isYes() {
    return refusal == null;
  }

  public @Nullable AbortReason getRefusal() {
    return refusal;
  }

  public long getAvailableLots() {
    return availableLots;
  }

  public int getInputDelayMs() {
    return inputDelayMs;
  }

  public long getLockStartNs() {
    return lockStartNs;
  }

  public int getGrantedTtlMs() {
    return grantedTtlMs;
  }

  public byte[] getFillBuffer() {
    return fillBuffer;
  }

  public int getFillsOffset() {
    return fillsOffset;
  }

  public int getFillCount() {
    return fillCount;
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void encode(Encoder out) {
    int offset = GroupKeyLayout.writeHeader(out, HEADER_BYTES, shard, sequence);
    byte[] buffer = out.getBuffer();
    LittleEndian.putInt(buffer, offset + INPUT_DELAY_MS, inputDelayMs);
    LittleEndian.putInt(buffer, offset + FILL_COUNT, fillCount);
    LittleEndian.putLong(buffer, offset + LOCK_START_NS, lockStartNs);
    LittleEndian.putShort(buffer, offset + GRANTED_TTL_MS, grantedTtlMs);
    buffer[offset + REFUSAL_CODE] = (byte) (refusal == null ? 0 : refusal.code().ordinal() + 1);
    out.writeRaw(fillBuffer, fillsOffset, fillCount * FillLayout.BYTES);
    if (refusal != null) {
      out.writeFixedInt(refusal.legIndex())
          .writeFixedInt(refusal.venue())
          .writeFixedLong(availableLots);
    }
  }

  @Override
  public Vote toRecord() {
    return new Vote(
        shard,
        sequence,
        refusal,
        FillLayout.toFills(fillBuffer, fillsOffset, fillCount),
        inputDelayMs,
        lockStartNs,
        grantedTtlMs,
        availableLots);
  }

  @Override
  public String toString() {
    return toRecord().toString();
  }
}
