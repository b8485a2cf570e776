package io.leglock.client;

import io.leglock.protocol.message.client.CodedFailure;
import io.leglock.protocol.message.client.ErrorCode;

/** A topology, feed, kill switch or config request failed. */
public class RequestFailedException extends RuntimeException implements CodedFailure {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public RequestFailedException(ErrorCode code, String detail) {
    super(code + ": " + detail);
    this.code = code;
  }

  @Override
  public ErrorCode getCode() {
    return code;
  }
}
