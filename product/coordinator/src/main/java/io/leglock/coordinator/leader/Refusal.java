package io.leglock.coordinator.leader;

import io.leglock.protocol.message.client.ErrorCode;

/**
 * Why a group was not started.
 *
 * @param cause a metric label, which tells apart the checks that share a {@code code}
 * @param venue the index of the venue that caused the refusal, or -1
 */
record Refusal(ErrorCode code, String detail, String cause, int venue) {
  Refusal(ErrorCode code, String detail, String cause) {
    this(code, detail, cause, -1);
  }

  Refusal(ErrorCode code, String detail) {
    this(code, detail, code.name());
  }

  /** A RATE_LIMITED with a cause of its own is the sharing of an overloaded resource. */
  boolean isByAccountLimit() {
    return code == ErrorCode.LIMIT_EXCEEDED
        || (code == ErrorCode.RATE_LIMITED && cause.equals(code.name()));
  }

  Refusal atVenue(int venueIndex) {
    return new Refusal(code, detail, cause, venueIndex);
  }
}
