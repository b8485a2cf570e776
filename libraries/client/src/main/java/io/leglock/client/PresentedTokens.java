package io.leglock.client;

import java.util.HashSet;
import java.util.Set;

/**
 * The callers' tokens that a gateway has sent on one connection. The lane accepts the name of such
 * a token in its place, which saves it a hash for each group.
 */
final class PresentedTokens {
  /** Forgetting a token only has it sent again. */
  private static final int MAX_COUNT = 1 << 16;

  private final Set<String> tokens = new HashSet<>();

  /** Returns whether {@code token} is new on this connection. */
  boolean addToken(String token) {
    if (tokens.contains(token)) {
      return false;
    }
    if (tokens.size() >= MAX_COUNT) {
      clear();
    }
    return tokens.add(token);
  }

  void clear() {
    tokens.clear();
  }
}
