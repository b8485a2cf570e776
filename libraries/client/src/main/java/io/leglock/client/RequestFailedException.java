package io.leglock.client;

import io.leglock.protocol.message.client.CodedFailure;
import io.leglock.protocol.message.client.ErrorCode;

/** A topology, feed, kill switch or config request failed. */
public class RequestFailedException extends RuntimeException implements CodedFailure {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private final String shardPrefix;
  private final String shardDetail;

  public RequestFailedException(ErrorCode code, String detail) {
    this(code, "", detail);
  }

  /** Creates the failure of a request to {@code shard}. */
  public RequestFailedException(ErrorCode code, int shard, String shardDetail) {
    this(code, "shard " + shard + ": ", shardDetail);
  }

  private RequestFailedException(ErrorCode code, String shardPrefix, String shardDetail) {
    super(code + ": " + shardPrefix + shardDetail);
    this.code = code;
    this.shardPrefix = shardPrefix;
    this.shardDetail = shardDetail;
  }

  /** Returns the message without the code. */
  public String getDetail() {
    return shardPrefix + shardDetail;
  }

  /** Returns the message without the code and the shard. */
  public String getShardDetail() {
    return shardDetail;
  }

  @Override
  public ErrorCode getCode() {
    return code;
  }
}
