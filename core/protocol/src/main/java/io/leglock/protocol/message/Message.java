package io.leglock.protocol.message;

import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.message.commit.GroupMessage;
import org.jspecify.annotations.Nullable;

/** An immutable value that actors exchange. {@link MessageType} lists every kind. */
public interface Message extends Encodable {
  MessageType getType();

  /**
   * Returns this message if it is a {@link ShardMessage}. Hot paths use it instead of {@code
   * instanceof}: before JDK 23, testing a class against a second interface writes to a cache line
   * that all threads share (JDK-8180450).
   */
  default @Nullable ShardMessage asShardMessage() {
    return null;
  }

  /** Like {@link #asShardMessage}, for a {@link GroupMessage}. */
  default @Nullable GroupMessage asGroupMessage() {
    return null;
  }
}
