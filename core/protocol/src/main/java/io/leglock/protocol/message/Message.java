package io.leglock.protocol.message;

import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.message.commit.GroupMessage;
import org.jspecify.annotations.Nullable;

/**
 * A value that actors exchange. {@link MessageType} lists every kind. A message that is passed to
 * an actor or a network may be a reused view, so it is valid only during that call.
 */
public interface Message extends Encodable {
  MessageType getType();

  /** Returns an immutable message with the same fields, which the caller may retain. */
  default Message toRecord() {
    return this;
  }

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
