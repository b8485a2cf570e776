package io.leglock.protocol.message.client;

/** An exception with an {@link ErrorCode}, for handlers that do not depend on its module. */
public interface CodedFailure {
  ErrorCode getCode();
}
