package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.GroupId;

/**
 * A submission that a limit of its account refused.
 *
 * @param unixTimeMs by the clock of the shard's leader
 * @param count 1, plus the account's following refusals at this shard that have no record
 */
public record LimitRefusal(
    GroupId id, ErrorCode code, String detail, String tokenName, long unixTimeMs, long count)
    implements Encodable {
  public LimitRefusal withCount(long newCount) {
    return new LimitRefusal(id, code, detail, tokenName, unixTimeMs, newCount);
  }

  @Override
  public void encode(Encoder out) {
    out.write(id).writeEnum(code).writeString(detail).writeString(tokenName);
    out.writeLong(unixTimeMs).writeLong(count);
  }

  public static LimitRefusal decode(Decoder in) {
    return new LimitRefusal(
        GroupId.decode(in),
        ErrorCode.decode(in),
        in.readString(),
        in.readString(),
        in.readLong(),
        in.readLong());
  }
}
