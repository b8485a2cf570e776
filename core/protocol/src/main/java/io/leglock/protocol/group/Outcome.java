package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's final result: committed with its fills, or aborted with a reason and no fill.
 *
 * @param provenance null until the outcome is logged, and in one that release 0.1.0 logged
 */
public record Outcome(
    @Nullable AbortReason abortReason, List<Fill> fills, @Nullable Provenance provenance)
    implements Encodable {
  public static Outcome ofCommit(List<Fill> fills) {
    return new Outcome(null, fills, null);
  }

  public static Outcome ofAbort(AbortReason reason) {
    return new Outcome(reason, List.of(), null);
  }

  public Outcome withProvenance(Provenance newProvenance) {
    return new Outcome(abortReason, fills, newProvenance);
  }

  public boolean isCommitted() {
    return abortReason == null;
  }

  /** Returns whether a recovery rebuilt this outcome without the fills of some venues. */
  public boolean hasLostLegs() {
    return provenance != null && provenance.submitter().hasLostLegs();
  }

  /** Returns whether the leg at {@code legIndex} traded in full, but a recovery lost its fills. */
  public boolean hasLostFills(int legIndex) {
    return FillTotal.isLostLeg(fills, legIndex);
  }

  /**
   * Returns the filled quantity and the average price of one leg.
   *
   * @throws IllegalStateException if {@link #hasLostFills} is true, because 0 would deny the trade
   */
  public FillTotal sumLegFills(int legIndex) {
    if (hasLostFills(legIndex)) {
      throw new IllegalStateException(
          "the group is committed, but the fills of legIndex " + legIndex + " are unknown");
    }
    return FillTotal.sumLegFills(fills, legIndex);
  }

  /** Returns when the outcome was decided, or null if release 0.1.0 decided it. */
  public @Nullable Instant getDecidedAt() {
    // A recovery stores the time 0 for an outcome without a provenance.
    return provenance == null || provenance.decidedAtMs() == 0
        ? null
        : Instant.ofEpochMilli(provenance.decidedAtMs());
  }

  /** Returns the name of the token that began the group, or null if release 0.1.0 began it. */
  public @Nullable String getSubmittedBy() {
    return provenance == null || provenance.submitter().tokenName().isEmpty()
        ? null
        : provenance.submitter().tokenName();
  }

  /** Returns the details of the submission that began the group. */
  public OrderDetails getOrderDetails() {
    return provenance == null ? OrderDetails.NONE : provenance.submitter().details();
  }

  /** Returns the tag of the submission that began the group, or "" if it had none. */
  public String getTag() {
    return getOrderDetails().tag();
  }

  @Override
  public void encode(Encoder out) {
    if (provenance != null) {
      provenance.encode(out);
    }
    writeHeader(out, abortReason, fills.size());
    for (int index = 0; index < fills.size(); index++) {
      fills.get(index).encode(out);
    }
  }

  /** Writes what follows the provenance and precedes the fills. */
  public static void writeHeader(Encoder out, @Nullable AbortReason abortReason, int fillCount) {
    out.writeNullable(abortReason).writeInt(fillCount);
  }

  public static Outcome decode(Decoder in) {
    Outcome header = decodeWithoutFills(in);
    return new Outcome(header.abortReason, in.readList(Fill::decode), header.provenance);
  }

  /** Decodes an outcome only up to its fills, and returns it with none. */
  public static Outcome decodeWithoutFills(Decoder in) {
    int tag = in.readInt();
    Provenance provenance = tag == Provenance.TAG ? Provenance.decodeAfterTag(in) : null;
    boolean isAborted = provenance == null ? tag != 0 : in.readBoolean();
    return new Outcome(isAborted ? AbortReason.decode(in) : null, List.of(), provenance);
  }
}
