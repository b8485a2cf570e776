package io.leglock.protocol.message;

import org.jspecify.annotations.Nullable;

/** A message between nodes that concerns one shard. */
public interface ShardMessage extends Message {
  int shard();

  @Override
  default @Nullable ShardMessage asShardMessage() {
    return this;
  }
}
