package io.leglock.protocol.message.commit;

import io.leglock.protocol.message.ShardMessage;

/** A message about the group whose key is {@code (shard, sequence)}. */
public interface GroupMessage extends ShardMessage {
  long sequence();

  @Override
  default GroupMessage asGroupMessage() {
    return this;
  }
}
