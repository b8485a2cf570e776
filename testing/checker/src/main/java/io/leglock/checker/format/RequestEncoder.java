package io.leglock.checker.format;

import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import java.util.UUID;

/**
 * Writes the binary form of a request, so that a load generator needs no object for a leg or a
 * fill. Call the methods in the order of their declaration.
 */
public final class RequestEncoder {
  static final int REQUEST_TAG = 0;
  static final int LOOKED_UP_FLAG = 1;
  static final int FOLLOWED_ACCOUNT_FLAG = 2;
  static final int DECISION_TIME_FLAG = 4;

  private final ByteWriter out;
  private long previousTicks;
  private long answeredMicros;

  RequestEncoder(ByteWriter out) {
    this.out = out;
  }

  public RequestEncoder writeKey(GroupKey key) {
    KeyCodec.writeKey(key, out);
    return this;
  }

  /** Writes the key of a numbered account and no trade date. */
  public RequestEncoder writeKey(int account, UUID id) {
    KeyCodec.writeUuidKey(account, id, out);
    return this;
  }

  public RequestEncoder writeTimes(long scheduledMicros, long sentMicros, long answeredMicros) {
    this.answeredMicros = answeredMicros;
    out.putVarint(REQUEST_TAG).putVarint(scheduledMicros);
    out.putSignedVarint(sentMicros - scheduledMicros).putSignedVarint(answeredMicros - sentMicros);
    return this;
  }

  /** Precedes {@code legCount} legs. */
  public void writeHeader(Request.Kind kind, int client, int node, int shard, int legCount) {
    out.putEnum(kind).putVarint(client).putVarint(node + 1L).putVarint(shard + 1L);
    out.putVarint(legCount);
  }

  public void writeLeg(OrderLeg leg) {
    LegCodec.writeSubmittedLeg(leg, out);
  }

  /** Writes a leg of a numbered symbol, in a group without a net limit. */
  public void writeLeg(int venue, int symbol, boolean isBuy, long quantity, long limitTicks) {
    LegCodec.writeNumberedOrder(
        symbol, isBuy, quantity, out.putVarint(venue).putVarint(limitTicks));
  }

  /** Precedes {@code fillCount} fills. */
  public void writeResult(Request.Result result, String reason, int fillCount) {
    out.putEnum(result).putText(reason).putVarint(fillCount);
    previousTicks = 0;
  }

  public void writeFill(LegFill fill) {
    previousTicks = LegCodec.writeFill(fill, previousTicks, out);
  }

  /** Writes a fill of a numbered symbol. */
  public void writeFill(int legIndex, long quantity, long priceTicks) {
    previousTicks = LegCodec.writeNumberedFill(legIndex, quantity, priceTicks, previousTicks, out);
  }

  public void writeFlags(boolean lookedUp, int followedAccount, long decidedMicros) {
    int flags = lookedUp ? LOOKED_UP_FLAG : 0;
    flags |= followedAccount == Request.NO_ACCOUNT ? 0 : FOLLOWED_ACCOUNT_FLAG;
    flags |= decidedMicros == Request.NO_TIME ? 0 : DECISION_TIME_FLAG;
    if (flags != 0) {
      out.putVarint(flags);
    }
    if (followedAccount != Request.NO_ACCOUNT) {
      out.putVarint(followedAccount);
    }
    if (decidedMicros != Request.NO_TIME) {
      out.putSignedVarint(answeredMicros - decidedMicros);
    }
  }
}
