package io.leglock.protocol.message.path;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.ClientRequest;

/**
 * A gateway's message for the lane of {@code targetNode}, which another replica of {@code shard}
 * passes on.
 *
 * @param relayConnection the gateway's connection at the relay, which the relay sets
 * @param tunnelId the gateway's random ID of the tunnel
 * @param connectionId the target's random ID of the tunnel, or 0 until the gateway knows it
 * @param sequence counts the tunnel's requests, so that the target drops a duplicate
 * @param body an encoded {@link ClientRequest}
 */
@SuppressWarnings("ArrayRecordComponent")
public record TunnelRequest(
    int shard,
    int targetNode,
    int relayConnection,
    long tunnelId,
    long connectionId,
    long sequence,
    byte[] body)
    implements ShardMessage, ClientRequest {
  @Override
  public long requestId() {
    return 0;
  }

  public TunnelRequest withRelayConnection(int index) {
    return new TunnelRequest(shard, targetNode, index, tunnelId, connectionId, sequence, body);
  }

  @Override
  public MessageType getType() {
    return MessageType.TUNNEL_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeInt(targetNode)
        .writeInt(relayConnection)
        .writeFixedLong(tunnelId)
        .writeFixedLong(connectionId)
        .writeLong(sequence)
        .writeBytes(body);
  }

  public static TunnelRequest decode(Decoder in) {
    return new TunnelRequest(
        in.readInt(),
        in.readInt(),
        in.readInt(),
        in.readFixedLong(),
        in.readFixedLong(),
        in.readLong(),
        in.readBytes());
  }
}
