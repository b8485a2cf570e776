package io.leglock.client;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The holder of the token for which a gateway acts. It is not a stable API.
 *
 * @param tokenName empty for the client itself
 * @param token null if only the name is known, which is enough for an admin's client
 */
public record Caller(String tokenName, @Nullable String token) {
  static final Caller SELF = ofName("");

  public Caller {
    Objects.requireNonNull(tokenName, "tokenName");
  }

  static Caller ofName(String tokenName) {
    return new Caller(tokenName, null);
  }

  /** Omits the token, which is a secret. */
  @Override
  public String toString() {
    return tokenName;
  }
}
