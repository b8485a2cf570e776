package io.leglock.protocol.cluster;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * Why a shard serves no client and no venue: it has lost data, so any answer could be wrong.
 *
 * @param detail the evidence, for operators and clients
 */
public record ShardStop(Cause cause, String detail) implements Encodable {
  /** The ordinal is stored, so constants may only be added at the end. */
  public enum Cause {
    /** A venue knows of groups that the shard's replicas do not. */
    BEHIND_VENUE,
    /** Data is damaged or missing at more replicas than the others can repair. */
    DATA_LOST,
    /** An operator has started a recovery, which has not finished. */
    RECOVERY
  }

  public static final ShardStop LOG_BEHIND_ARCHIVE =
      new ShardStop(Cause.DATA_LOST, "the logs have lost entries whose outcomes are in an archive");

  public static final ShardStop RECOVERY =
      new ShardStop(Cause.RECOVERY, "`leglock recover` has started, and has not finished");

  public String describeShard(int shard) {
    return "shard " + shard + " is stopped (" + cause + "): " + detail;
  }

  @Override
  public void encode(Encoder out) {
    out.writeEnum(cause).writeString(detail);
  }

  public static ShardStop decode(Decoder in) {
    return new ShardStop(in.readEnum(Cause.values()), in.readString());
  }
}
