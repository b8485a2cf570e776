package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** A group with its shard sequence number and its outcome. */
public record FinalGroup(long sequence, Group group, Outcome outcome) implements Encodable {

  /** Returns whether the ledgers may be the only source, which have no {@code maxNetCost}. */
  public boolean isRebuilt() {
    return outcome.getDecidedAt() != null && outcome.getSubmittedBy() == null;
  }

  /** Returns whether a recovery aborted this group because no ledger had an execution of it. */
  public boolean hasLostReason() {
    return AbortReason.of(AbortCode.REASON_LOST).equals(outcome.abortReason());
  }

  public Submitter getSubmitter() {
    Provenance provenance = outcome.provenance();
    return provenance == null ? Submitter.UNKNOWN : provenance.submitter();
  }

  /** Release 0.2.0 did not mark lost legs, but a rebuilt abort often has some. */
  public boolean mayLackLegs() {
    return outcome.hasLostLegs() || group.legs().size() < Group.MIN_LEG_COUNT || hasLostReason();
  }

  /** Returns whether {@code stored} is this group, as rebuilt from less complete ledgers. */
  public boolean completes(FinalGroup stored) {
    return stored.sequence == sequence
        && (stored.isRebuilt() || stored.hasLostReason())
        && (stored.outcome.isCommitted() == outcome.isCommitted()
            ? stored.group.legs().size() < group.legs().size()
            : outcome.isCommitted() && stored.mayLackLegs());
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(sequence).write(group).write(outcome);
  }

  /** Decodes a final group only as far as its ID. */
  public static GroupId decodeId(Decoder in) {
    in.readLong();
    return GroupId.decode(in);
  }

  /** Decodes an encoded final group only up to its account. */
  public static int decodeAccount(Decoder in) {
    in.readLong();
    return in.readInt();
  }

  public static FinalGroup decode(Decoder in) {
    return new FinalGroup(in.readLong(), Group.decode(in), Outcome.decode(in));
  }
}
