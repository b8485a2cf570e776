package io.leglock.coordinator.session;

import io.leglock.protocol.message.client.ErrorCode;

/** Why a venue link takes no new group. */
public enum LinkRefusal {
  UNAVAILABLE(ErrorCode.VENUE_UNAVAILABLE, "is unreachable or takes no new locks"),
  SLOW(ErrorCode.VENUE_UNAVAILABLE, "has a round trip above the lock TTL"),
  NO_BUDGET(ErrorCode.OVERLOADED, "has no session budget left"),
  CONGESTED(ErrorCode.OVERLOADED, "is at its measured capacity"),
  FAIR_SHARE(ErrorCode.RATE_LIMITED, "is congested and the account exceeds its fair share");

  private final ErrorCode code;
  private final String cause;

  LinkRefusal(ErrorCode code, String cause) {
    this.code = code;
    this.cause = cause;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the text that follows the venue's name in the error message. */
  public String getCause() {
    return cause;
  }
}
