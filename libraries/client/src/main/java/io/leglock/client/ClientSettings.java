package io.leglock.client;

import java.time.Duration;

/**
 * The credentials and limits of a client.
 *
 * @param resultTimeout how long a request waits for its result; for a submission, in addition to
 *     its start timeout
 * @param retryBackoff the delay before the first retry, which then doubles, with jitter
 * @param maxInFlight the most requests that can be open at once
 */
public record ClientSettings(
    String token, Duration resultTimeout, Duration retryBackoff, int maxInFlight) {
  public static final Duration DEFAULT_START_TIMEOUT = Duration.ofSeconds(1);
  public static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  private static final int MAX_TOKEN_LENGTH = 1024;
  private static final int MAX_IN_FLIGHT_LIMIT = 100_000_000;

  public ClientSettings {
    if (token.length() > MAX_TOKEN_LENGTH) {
      throw new IllegalArgumentException(
          "token has " + token.length() + " characters: expected at most " + MAX_TOKEN_LENGTH);
    }
    if (maxInFlight < 1 || maxInFlight > MAX_IN_FLIGHT_LIMIT) {
      throw new IllegalArgumentException(
          "maxInFlight " + maxInFlight + " is outside 1 to " + MAX_IN_FLIGHT_LIMIT);
    }
    requireInRange("resultTimeout", resultTimeout);
    requireInRange("retryBackoff", retryBackoff);
  }

  /** Returns the defaults. White space around {@code token}, as read from a file, is ignored. */
  public static ClientSettings of(String token) {
    return new ClientSettings(token.strip(), Duration.ofSeconds(10), Duration.ofMillis(25), 32_768);
  }

  public ClientSettings withResultTimeout(Duration newResultTimeout) {
    return new ClientSettings(token, newResultTimeout, retryBackoff, maxInFlight);
  }

  public ClientSettings withRetryBackoff(Duration newRetryBackoff) {
    return new ClientSettings(token, resultTimeout, newRetryBackoff, maxInFlight);
  }

  public ClientSettings withMaxInFlight(int newMaxInFlight) {
    return new ClientSettings(token, resultTimeout, retryBackoff, newMaxInFlight);
  }

  /** Omits the token, so that settings can be logged. */
  @Override
  public String toString() {
    return "ClientSettings[resultTimeout=%s, retryBackoff=%s, maxInFlight=%d]"
        .formatted(resultTimeout, retryBackoff, maxInFlight);
  }

  private static void requireInRange(String field, Duration value) {
    if (value.isNegative() || value.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(field + " " + value + " is outside 0 to " + MAX_TIMEOUT);
    }
  }
}
