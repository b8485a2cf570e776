package io.leglock.protocol.message;

/** A message between nodes that concerns one shard. */
public interface ShardMessage extends Message {
  int shard();

  @Override
  default ShardMessage asShardMessage() {
    return this;
  }
}
