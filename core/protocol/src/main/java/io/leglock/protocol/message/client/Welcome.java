package io.leglock.protocol.message.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link Hello} with the node's monotonic clock, and with its topology if that is newer
 * than the client's.
 *
 * @param unreachableShardCount how many shards a gateway cannot reach, or {@link #NOT_SERVING}. Its
 *     clients look for a gateway with fewer. A change is pushed, with the request ID 0.
 */
public record Welcome(
    long requestId, long nodeNs, @Nullable Topology topology, int unreachableShardCount)
    implements ClientReply {

  /** The gateway has no config lease or no valid token, or is shutting down. */
  public static final int NOT_SERVING = Integer.MAX_VALUE;

  public Welcome(long requestId, long nodeNs, @Nullable Topology topology) {
    this(requestId, nodeNs, topology, 0);
  }

  @Override
  public MessageType getType() {
    return MessageType.WELCOME;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId)
        .writeLong(nodeNs)
        .writeNullable(topology)
        .writeInt(unreachableShardCount);
  }

  public static Welcome decode(Decoder in) {
    return new Welcome(
        in.readLong(), in.readLong(), in.readNullable(Topology::decode), in.readInt());
  }
}
