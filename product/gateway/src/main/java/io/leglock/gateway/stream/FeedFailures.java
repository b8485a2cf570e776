package io.leglock.gateway.stream;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.concurrent.CompletionException;

/** Classifies the failures of a {@link ShardClient}. */
final class FeedFailures {
  private FeedFailures() {}

  /** Returns what a reader may be told. A rejection of the gateway's own token is an outage. */
  static RequestFailedException unwrapFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (!(cause instanceof RequestFailedException rejection)) {
      return new RequestFailedException(ErrorCode.NO_QUORUM, String.valueOf(cause));
    }
    return rejection.getCode() == ErrorCode.UNAUTHENTICATED
            || rejection.getCode() == ErrorCode.FORBIDDEN
        ? new RequestFailedException(
            ErrorCode.NO_QUORUM, "the cluster rejects this gateway: " + rejection.getDetail())
        : rejection;
  }

  /** Returns whether a retry cannot help. */
  static boolean isFinal(RequestFailedException failure) {
    return switch (failure.getCode()) {
      case INVALID, SHARD_STOPPED, TRADE_DATE_DROPPED -> true;
      default -> false;
    };
  }
}
