package io.leglock.runtime.http;

import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.message.client.CodedFailure;
import io.leglock.protocol.message.client.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error that the client receives as {@code application/problem+json}. */
public final class ProblemException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final Logger LOG = LoggerFactory.getLogger(ProblemException.class);

  /** Retry-After has whole seconds only, which is long next to a failover or a throttle window. */
  private static final int RETRY_AFTER_MS = 100;

  /** A detail can quote the request, and is held until the client reads it. */
  private static final int MAX_DETAIL_LENGTH = 500;

  private final int status;
  private final String code;
  private @Nullable Boolean lookedUp;

  public ProblemException(int status, String code, @Nullable String detail) {
    super(abbreviateDetail(detail), null, false, false);
    this.status = status;
    this.code = code;
  }

  public ProblemException(ErrorCode code, @Nullable String detail) {
    this(toHttpStatus(code), code.name(), detail);
  }

  public static ProblemException ofInvalid(@Nullable String detail) {
    return new ProblemException(ErrorCode.INVALID, detail);
  }

  /** Converts an error from the cluster, which sees the gateway's token and not the caller's. */
  public static ProblemException ofClusterError(ErrorCode code, @Nullable String detail) {
    return code == ErrorCode.UNAUTHENTICATED || code == ErrorCode.FORBIDDEN
        ? new ProblemException(
            503, "NOT_READY", "the cluster rejects the gateway's token: " + detail)
        : new ProblemException(code, detail);
  }

  public static ProblemException ofFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return ofFailure(failure.getCause());
    } else if (failure instanceof ProblemException problem) {
      return problem;
    } else if (failure instanceof InvalidGroupException) {
      return ofInvalid(failure.getMessage());
    } else if (failure instanceof CodedFailure requestFailure) {
      return ofClusterError(requestFailure.getCode(), failure.getMessage());
    } else if (failure instanceof RejectedExecutionException) {
      return new ProblemException(503, "OVERLOADED", "the gateway's task queue is full");
    }
    LOG.error("HTTP handler failed", failure);
    return new ProblemException(500, "INTERNAL", "the request failed: see the node's log");
  }

  /** Marks the refusal of a submission with whether a leader looked its ID up. */
  public void setLookedUp(boolean lookedUp) {
    this.lookedUp = lookedUp;
  }

  public ApiResponse toResponse() {
    return toResponse(
        status == 401
            ? Map.of(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer")
            : isRetryable() ? Map.of(HttpHeaderNames.RETRY_AFTER, "1") : Map.of());
  }

  public ApiResponse toResponse(Map<CharSequence, String> headers) {
    return new ApiResponse(
        HttpResponseStatus.valueOf(status), "application/problem+json", encodeBody(), headers);
  }

  public byte[] encodeBody() {
    return ApiResponse.encodeJson(
        out -> {
          out.writeStartObject();
          out.writeStringField("type", "about:blank");
          out.writeStringField("title", HttpResponseStatus.valueOf(status).reasonPhrase());
          out.writeNumberField("status", status);
          out.writeStringField("code", code);
          out.writeStringField("detail", getMessage());
          if (lookedUp != null) {
            out.writeBooleanField("lookedUp", lookedUp);
          }
          if (isRetryable()) {
            out.writeNumberField("retryAfterMs", RETRY_AFTER_MS);
          }
          out.writeEndObject();
        });
  }

  private static @Nullable String abbreviateDetail(@Nullable String detail) {
    return detail == null || detail.length() <= MAX_DETAIL_LENGTH
        ? detail
        : detail.substring(0, MAX_DETAIL_LENGTH / 2)
            + "..."
            + detail.substring(detail.length() - MAX_DETAIL_LENGTH / 2);
  }

  private boolean isRetryable() {
    return status == 503 || status == 504 || status == 429;
  }

  private static int toHttpStatus(ErrorCode code) {
    return switch (code) {
      case INVALID -> 400;
      case UNAUTHENTICATED -> 401;
      case FORBIDDEN, LIMIT_EXCEEDED -> 403;
      case NOT_FOUND -> 404;
      case TRADE_DATE_CLOSED -> 409;
      case TRADE_DATE_DROPPED -> 410;
      case CONFLICT -> 422;
      case OVERLOADED, RATE_LIMITED -> 429;
      case NO_QUORUM,
          VENUE_UNAVAILABLE,
          START_TIMEOUT,
          DISK_FULL,
          HALTED,
          NOT_TRADABLE,
          VENUE_CLOSED ->
          503;
      case UNKNOWN, SHARD_STOPPED -> 504;
    };
  }
}
