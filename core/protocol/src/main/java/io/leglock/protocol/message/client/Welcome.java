package io.leglock.protocol.message.client;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link Hello} with the node's monotonic clock, and with its topology if that is newer
 * than the client's.
 */
public record Welcome(long requestId, long nodeNs, @Nullable Topology topology)
    implements ClientReply {

  @Override
  public MessageType getType() {
    return MessageType.WELCOME;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId).writeLong(nodeNs).writeNullable(topology);
  }

  public static Welcome decode(Decoder in) {
    return new Welcome(in.readLong(), in.readLong(), in.readNullable(Topology::decode));
  }
}
