package io.leglock.protocol.cluster;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;

/**
 * The coordinator nodes that host a shard.
 *
 * @param initialNodes the membership with which the shard was created, which never changes
 * @param nodes the desired membership, with the preferred leader first
 */
public record ShardPlacement(List<Integer> initialNodes, List<Integer> nodes) implements Encodable {

  @Override
  public void encode(Encoder out) {
    out.writeIntList(initialNodes).writeIntList(nodes);
  }

  public static ShardPlacement decode(Decoder in) {
    return new ShardPlacement(in.readIntList(), in.readIntList());
  }
}
