package io.leglock.protocol.message.path;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import java.util.List;

/**
 * What a replica has measured in one survey.
 *
 * @param isHeld whether the sender has recently given up the leadership because of its paths
 * @param venues by venue index
 * @param reconnectingVenues the venues whose connection has recently closed, or may still be
 *     opening
 * @param peers one for each other replica that has answered
 * @param gateways one for each gateway connection that has answered
 */
public record PathReport(
    int shard,
    long surveyId,
    boolean isHeld,
    List<RoundTrips> venues,
    List<Integer> reconnectingVenues,
    List<RoundTrips> peers,
    List<RoundTrips> gateways)
    implements ShardMessage {

  @Override
  public MessageType getType() {
    return MessageType.PATH_REPORT;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeFixedLong(surveyId)
        .writeBoolean(isHeld)
        .writeList(venues)
        .writeIntList(reconnectingVenues)
        .writeList(peers)
        .writeList(gateways);
  }

  public static PathReport decode(Decoder in) {
    return new PathReport(
        in.readInt(),
        in.readFixedLong(),
        in.readBoolean(),
        in.readList(RoundTrips::decode),
        in.readIntList(),
        in.readList(RoundTrips::decode),
        in.readList(RoundTrips::decode));
  }
}
